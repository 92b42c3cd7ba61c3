# An LMDB database that nobody had open could not be opened again

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 82ed75c0.

**How it showed.** After a daemon was stopped under programs that used LMDB, `mdb_env_open` gave `EBUSY` on every later mount, for good. So it did on any other mount
after a program had opened the database and made no transaction. ae38934 opened it.

**Cause.** A process is [admitted](lmdb-two-mounts.md) only if its mount wrote the lock file's first byte, which the one that sets the file up does through a mapping. But only the bytes
that have changed count as stores, and setting up a file that is already as new changes none.

**Fix.** When the exclusive lock on such a file is made shared, the daemon writes its first four bytes again itself (`Lmdb::prepare_to_share`).

**Cost.** None: that downgrade already committed the file.

**Test.** `idle-lmdb-cannot-be-opened-again`.

**Attacked.** Databases of 230,000 rows went back and forth between two mounts. [On a full volume](full-volume-keeps-lmdb-on-one-mount.md) the bug remained, which is mended.
