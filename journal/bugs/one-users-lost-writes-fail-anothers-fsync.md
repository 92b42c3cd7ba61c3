# One user's lost writes failed another's `fsync`

**Found by** a tester of the store's rules and of permissions, at f13bc70f.

**How it showed.** After one user had lost stores to about 4,100 files, another's `fsync` of an intact file gave `EIO`.

**Cause.** Beyond 4,096 ranges of inodes, the record joined the nearest two. Removed files were never taken out.

**Fix.** The daemon's record is exact, and forgets a file that its mount has removed. Only the copy for an heir is joined, since it is written whole at each change. So an heir can still fail an intact file once, if its predecessor had over 4,096 separate damaged files that still existed.

**Cost.** Memory grows with the number of damaged files that nobody has synced or removed.

**Tests.** `one-users-lost-writes-fail-anothers-fsync`, and the unit test in `losses.rs`.
