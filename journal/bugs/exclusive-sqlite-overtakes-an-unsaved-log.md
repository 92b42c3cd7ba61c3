# An exclusive SQLite connection overtakes an unsaved log

**Found by** a tester of the clients and connectors.

**How it showed.** A program made two commits in WAL mode with `synchronous=NORMAL`, and ended without closing the database. Another mount was waiting for it with `locking_mode=EXCLUSIVE`. Both commits were lost, with no fault and no error. The program had an output file open, whose close made the gap wide.

**Cause.** The program's end closes the database before the log, and so frees its shared lock. `commit_journals` acts only at the end of an exclusive lock, and `hand_over_database` only at that of the lock on `-shm`, which such a waiter never takes. So the waiter reads the log before it is committed, and then removes it.

**Fix.** The end of a shared lock on a database commits its write-ahead log too (`Sqlite::commit_log`). That does not depend on seeing the process.

**Cost.** The end of each SQLite query with a rollback journal looks through the mount's open files, as that of each change did already.

**Test.** `exclusive-sqlite-overtakes-an-unsaved-log`.

**Attacked.** For 70 s, programs on three mounts, one of them unseen, mixed both locking modes and `synchronous=NORMAL` and `OFF`. They closed, exited or were killed, some amid a transaction. All 591 commits were kept, and the database was
intact. The same load corrupted it on 0c457dc2.
