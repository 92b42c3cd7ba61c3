# A pause lapses a read-only mount of LMDB readers

**Found by** a tester of the fixes. It was caused by [the readers' signs](lmdb-reader-on-a-read-only-mount-dies-between-transactions.md).

**How it showed.** A mount with `--read-only` was paused for 35 s just after a reader had come and gone. It lapsed, refused locks, and its unmount said that changes were lost.

**Cause.** A sign or its removal was an unsaved change for 0.7 s, and any of those gave a write lease.

**Fix.** A sign and its removal give none, since no program knows of them and a sign ends with its writer's id. One that is still unsaved when its daemon is replaced does.

**What failed.** At first no change of locks gave one. The simulator's long run then failed two seeds of 80,000: a mount did not lapse though it was paused just after joining a lock's queue, and another lost an unlock that had returned.
Neither misled a program, but both broke what the manual had promised, so a program's locks count again.

**Tests.** `pause-lapses-a-read-only-mount-of-lmdb-readers`, and the simulator's `a_lock_that_was_just_given_up_leaves_a_write_lease`.

**Replaced** by [a refusal](../read-only-keys.md).
