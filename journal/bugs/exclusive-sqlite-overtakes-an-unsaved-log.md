# An exclusive SQLite connection overtakes an unsaved log (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program made two commits in WAL mode with `synchronous=NORMAL`, and ended without closing the database. Another mount was waiting for it with `locking_mode=EXCLUSIVE`. Both commits were lost, with no fault and no error. The program had an output file open, whose close made the gap wide.

**Cause.** The program's end closes the database before the log, and so frees its shared lock. `commit_journals` acts only at the end of an exclusive lock, and `hand_over_database` only at that of the lock on `-shm`, which such a waiter never takes. So the waiter reads the log before it is committed, and then removes it.

**Test.** `exclusive-sqlite-overtakes-an-unsaved-log`, which is expected to fail.
