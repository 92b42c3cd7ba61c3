# A mount went on without another's change that it had shown

**Found by** the first hunt, at ae38934.

**How it showed.** One mount had seen another's unsaved change, and both stalled before either had stored it. If that change was a rename or a
truncation, fsync succeeded on a file that lacked it. If it was a create, close failed though the maker came back. And if the mount had built
on the change, it lapsed with no conflict.

**Cause.** A suspended mount drops the batches that it carries. It then only checked that its open files existed, at once, and took any other
missing change for a conflict.

**Fix.** The mount keeps each dropped batch's id, and the values that it had shown (`mount/doubts.rs`). A commit, an fsync or a writer's close
goes on if the batch was stored after all or the values are back. It waits while the maker is absent, and otherwise fails, for good, through the
descriptors that were open then. A redo whose premise came from such a batch waits likewise.

**Cost.** If the maker is dead, those calls wait until it is given up, which takes 30 s, and so do all the calls of a mount whose redo is
waiting. They failed at once before. A commit can fail needlessly if the maker has left the volume and the file has changed again before this mount is back.

**Test.** `two-stalls-fsync-succeeds-falsely`, `two-stalls-hide-open-file`, `two-stalls-lapse-without-conflict`. The simulator's
`an_fsync_of_a_file_that_another_mount_made_succeeds_only_if_the_file_survives` required the early failure, and now requires the wait.

**Attacked.** With 6,000 seeds of `random_work_survives_two_stalls_at_once`. In seed 4597 a mount woke, took in an old message with a batch that was by then lost, and refused a commit
over it, though no program could have seen it. A batch that comes with a lease on another file does the same. The program gets `EIO`, so nothing false is confirmed. That has been [mended](commit-refused-over-an-unseen-change.md).
