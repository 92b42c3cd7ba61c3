# Opening a file that had no name could stop its whole mount

**Found by** a developer who was working on related bugs, and first recorded in 19349852.

**How it showed.** On a volume with a quota, one thread closed an unlinked file that it had written, while another opened it for writing
through `/proc/self/fd`. Within seconds the mount answered nothing any more. It came with charging such files for as long as they are held.

**Cause.** Two locks were taken in both orders. An open holds the table of open files, and then looks at the file's staged writes. A commit
held those writes, and the mount's state, while the quota looked the file up in that table.

**Fix.** A commit lets go of the staged writes before it tells the quota. It is still within its transaction, so nobody sees the one change
without the other.

**Cost.** None.

**Test.** `reopened-nameless-file-deadlocks`.

**Attacked.** The same race was run with `ftruncate`, `fsync`, `O_TRUNC` and `statvfs`, under a small quota and with closes that wait. It held.
