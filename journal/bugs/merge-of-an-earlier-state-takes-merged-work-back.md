# Merge of an earlier state takes merged work back

**Found by** an independent hunt through e47d27c6.

**How it showed.** After a fork has been merged, merging an earlier snapshot or point of it removes the later work from the target, with status 0.

**Cause.** Any difference from the recorded version passed for the fork's change.

**Fix.** A snapshot's version of a recorded path is a conflict unless the fork still has it. See [the design](../safe-merges.md).

**Test.** `merge-of-an-earlier-state-takes-merged-work-back`.
