# A commit failed over a change that was stored, because its maker had left

**How it showed.** In the simulator, with seed 31703392. A mount had shown another's change to an open file, and stalled. The change was stored, the file was changed again, and the maker
left the volume. When the first mount was back, its `close` gave `EIO` and its writes were dropped.

**Cause.** A resuming mount learns from the head which of the batches that it dropped were stored. The head says nothing of a writer that it no longer lists, so all of that writer's counted as lost.

**Fix.** The steward remembers how far the batches of the last 1,024 dismissed writers went, and tells a mount that resumes. For a writer that ended in the middle of a redo, that is only as far as
its batches had survived.

**Cost.** None. If the steward changes after the maker has been dismissed, nobody knows, and the commit still fails.

**Test.** `a_commit_is_not_refused_over_a_stored_change_whose_maker_has_left`.

**Attacked.** Seed 880107255 met the case that remains, with a steward that changed after the maker had left. It is now
`a_commit_is_not_refused_over_a_stored_change_whose_maker_left_under_an_earlier_steward`, which is expected to fail.
Witnesses know how far that maker's batches went, but not whether it ended in the middle of a redo, and so used a number twice. Going by them alone could pass a lost change as stored,
so a cure must hand the steward's own list on, through the mounts and the head.
