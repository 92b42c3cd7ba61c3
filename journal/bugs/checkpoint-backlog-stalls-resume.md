# Writers could get any distance ahead of checkpoints

**Found by** the first hunt, at ae38934.

**How it showed.** Mounts that wrote files of under 4 MiB put 3.4 GB in their lanes in nine seconds. A mount that then stalled for three seconds
failed its calls with `EIO`, since it resumes only once its lane is checkpointed. A fast log held far more than the ten seconds that it puts at risk.

**Cause.** Writers waited for a checkpoint only when metadata had piled up, and such files' bytes travel in segments.

**Fix.** Every mount counts the bytes of the uncheckpointed batches in its view. A commit that adds bytes to a lane waits while there are 64 MiB, or
128 MiB if it adds under 64 KiB, so that a copy does not hold up an editor (`mount/view.rs`). It waits once, for at most ten seconds, and then goes ahead:
a steward with a slow link must slow writers down, and not fail them (`mount/run.rs`). So the bound is loose by one commit for each waiting program in that time.

That was too loose, and [has been replaced](../lanes-backlog.md).

**Cost.** Such files can be written only as fast as the steward checkpoints. Twelve threads on two mounts wrote 822 MiB in files of 2 MiB in 5.6 s, where they
had taken 3.5 s (one run each, on a busy machine, and only the older build was a release build). The lanes peaked at 285 MiB, counting segments that were about to be deleted, and not at 774.
A small save beside them took at most 0.15 s, against 0.12. Larger files go in packs, and do not wait.

**Test.** `checkpoint-backlog-stalls-resume`.

**Attacked.** With 200 writing threads in place of 24, the paused mount still came back by itself.
A later check of the files' bytes found that [a commit which waited lost its writes](slowed-commit-loses-its-writes.md), which is fixed.
