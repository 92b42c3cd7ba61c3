# A restart holds up the error of a connection in WAL mode

**Found by** a developer, [with `strace`](../replacing-a-daemon.md). It is still open.

**How it shows.** After a kill has lost another connection's unsynced commit, a query says `locking protocol` only after 10 s.

**Cause.** SQLite takes any error from a lock on its `-shm` file for a busy lock, and tries 100 times.

**What failed.** A build whose heir did not refuse locks for its failed handles, in the hope that the next read would fail at once. The query still took 10 s and said the same. What refused it then was not traced.

**Test.** `restart-holds-up-a-wal-connections-error`, which is expected to fail.
