# A mount's first watch hears that a new directory was altered

**Found by** CI, in `a_first_watch_under_load_hears_of_a_change_that_comes_before_it_is_found`, which then failed in 3 of 32 runs. [A fix](first-watch-misses-a-chmod.md) caused it.

**How it showed.** A `mkdir` on another mount raised `CREATE`, and then an `ATTRIB` for no change.

**Cause.** A build that logged it showed that the first table held the batch, while the mount had no record of what that had replaced. Such an inode is reported as altered.
By reading, the batch had reached this mount in a checkpoint, before its paused feed had it. That was not traced.

**Fix.** A directory that gets a name in a batch which removes none is new, and so is not reported as altered.

**What is left.** By reasoning, such a batch's renames and removals are still reported [inexactly](first-watch-misses-a-move-or-a-removal.md), and not as a gap.

**Test.** That one. It is a race.
