# Each failed read of a lane added a seal to it

**Found by** the first hunt, at ae38934.

**How it showed.** Found by reading. While the store refused a dead mount's segments, its lane gained a seal every second.

**Cause.** The steward reads a lane and seals the first free slot at the same time. It took its own earlier seal for one more segment.
Each attempt then had more to read than the last. After 32 the seals were no longer deleted, and after 64 they lay where the lane resumes.

**Fix.** A lane in which the listing or the survey shows a seal gets no other.

**Cost.** None.

**Test.** `failed-recovery-piles-up-seals`.

**Attacked.** On real mounts, two stewards in turn were killed during a recovery that could not read the lane, and the replies to the first seals were lost. The third found the file, and the lane had one seal.
