# Merge of a snapshot from before the fork undoes later work

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** Merging a parent's snapshot into a fork that was made after it exits with 0, deletes newer files, and brings back a removed secret.

**Cause.** Only a recorded base was thought able to be newer than the source.

**Fix.** Unless its newest run shows the snapshot to be later than the fork's start, every path is compared with the parent's present.

**Test.** `merge-of-a-snapshot-from-before-the-fork-undoes-later-work`.
