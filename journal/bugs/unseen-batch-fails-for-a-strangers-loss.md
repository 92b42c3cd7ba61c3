# Under a daemon in a container, another user's loss fails a batch (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** While a batch ran, another user stored to a sparse file beyond the quota. The batch had saved everything, and exited with 125. That is the recorded cost of [a fix](unseen-batch-skips-mapped-stores.md), but any user can bring it about at will.

**Cause.** Such a batch answers for every loss on its mount. The daemon cannot tell processes apart, but could tell users apart.

**Why it stays.** The old bug was worse: a batch that had lost stores exited with 0. Counting losses by user would bring that back for a command that changes its user, as root's can, or that runs `sudo`.
A batch that fails without need can be run again.

**Test.** `unseen-batch-fails-for-a-strangers-loss`, which is expected to fail.
