# A stopped mount's `stat` missed an append from before its heir

**Found by** the checker's `replacements`, once in a full run of the suite.

**How it showed.** A kill lost an append, and another mount synced a longer one while the heir was starting. A `stat` on the stopped mount then gave the size of the lost append.

**Cause.** That size is shown until the file's version changes. An append with no mark has no version on record, so the heir took the one that it found as it told of the loss, which was the other mount's already.

**Fix.** The version that appends were made to is recorded beside their size (`fuse/src/lost_writes/sizes.rs`).

**Test.** `stopped-mounts-stat-misses-an-append-from-before-its-heir`.
