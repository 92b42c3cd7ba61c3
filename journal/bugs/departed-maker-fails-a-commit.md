# A commit failed over a change that was stored, because its maker had left

**Found by** a developer who was working on related bugs, and first recorded in 83bd5aed.

**How it showed.** In the simulator, with seed 31703392. A mount had shown another's change to an open file, and stalled. The change was stored, the file was changed again, and the maker
left the volume. When the first mount was back, its `close` gave `EIO` and its writes were dropped.

**Cause.** A resuming mount learns from the head which of the batches that it dropped were stored. The head says nothing of a writer that it no longer lists, so all of that writer's counted as lost.

**Fix.** The steward remembers how far the batches of the last 1,024 dismissed writers went, and tells a mount that resumes. For a writer that ended in the middle of a redo, that is only as far as
its batches had survived.

**Cost.** None.

**Test.** `a_commit_is_not_refused_over_a_stored_change_whose_maker_has_left`.

**Attacked.** Seed 880107255 had the steward change after the maker had left, and the commit still failed. Witnesses knew how far that maker's batches went, but not whether it ended in the middle of a redo,
and so used a number twice. So the steward's own list is now handed on, through the mounts and the head that closes the volume (`dismissed.rs`). That adds up to 8 KB to a join and a welcome, in protocol version 15.
See `a_commit_is_not_refused_over_a_stored_change_whose_maker_left_under_an_earlier_steward` and `a_witness_tells_the_next_steward_of_a_maker_that_has_left`.

**Still open.** If the steward and every other mount die, the list goes with them (`a_commit_is_not_refused_over_a_stored_change_whose_maker_left_before_all_the_others_died`, which is expected to fail).
Keeping it in every head would cover that, and has not been tried: it would give a volume's head format 7 whenever a writer is suspended.
