# A second connection in WAL mode missed a commit

**Found by** reading the code, as WAL mode was built. The cases came later.

**How it showed.** One connection had a read transaction open. Another in the same process then counted one row, after another mount's second commit had returned. It went on doing so for as long as the fault or that transaction lasted.

**Cause.** SQLite takes no lock that its process has already, so that connection makes no system call, and goes by its mapping of the index. The commit had not been published, and nobody asked for it.

| Fault | Before |
| --- | --- |
| The log takes no PUT, while the steward lives | The commit returned after 41 s, unpublished, and the reader missed it. |
| The writer's daemon is killed between the log's sync and the unlock | The reader still missed it after a minute. |
| The whole store is down for 10 or 90 s, or takes no pack for 100 s | The commit waited, and was seen. |
| Only the writer's mount cannot reach the store | It was seen. |
| The reader's daemon is paused for 0, 10 or 40 s before the commit | It was seen, or the reader was ended by its mount's lapse. The README had guessed otherwise. |

**Fix.** An unlock that cannot publish for an outage now waits that out, as the last connection's did already.
And a mount with a transaction open looks at the editor every 250 ms. If that is lost, it zeroes the header, as the next lock would have.

**What is left.** A commit whose daemon is killed can be missed until the steward has dropped that mount, and for up to 250 ms more. That drop follows the sentinel's word at once, and otherwise takes 30 s.

| Not taken, by reasoning | Why |
| --- | --- |
| Publishing a torn header at each sync of the log | SQLite also syncs in the middle of a transaction, and its readers give up after 10 s. |
| Having a fault on the header wait for the editor | The fault holds the page that the editor's commit must drop. And the page may be there before the daemon dies. |

**Cost.** Such an outage now holds up the writer's own mount's other writers too. The look takes the lease on the index's locks, as a query does, so it can have a stalled editor suspended.

**In the end** that remainder could not be mended, so [a second mount is refused again](../sqlite-wal.md#why-it-was-taken-out), and the fix above went with the code that needed it.

**Tests.** `wal-database-refuses-a-second-mount`. The two cases that showed this bug need a connection on each of two mounts, and are in commit 65a689fc.
