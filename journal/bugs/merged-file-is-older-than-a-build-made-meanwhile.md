# Merged file is older than a build made meanwhile

**Found by** an independent hunt through e47d27c6.

**How it showed.** A build that begins and ends while a merge is on its way is newer than the sources that the merge then puts in place, so `make` keeps it.

**Cause.** The copies were dated before they were put in place.

**Fix.** They are dated afterwards. See [the design](../safe-merges.md).

**Test.** `merged-file-is-older-than-a-build-made-meanwhile`.
