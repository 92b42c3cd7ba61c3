# A redone touch took a directory's times back to before a confirmed create

**Found by** a tester of the core.

**How it showed.** A mount touched a directory, and was paused for 2 s. Another made a file in it, and closed that. Afterwards the directory had the new file, and exactly the modification and change times that it had had without it.

**Cause.** A create changes only its own mount's tally, which has no lease and so is no premise. The redo stores the attributes as they first were, and their new version hides every earlier tally (`set_attributes` in `fs/src/attributes.rs`).
Only files are dated afresh.

**Fix.** The redo dates such a directory afresh, if another mount has reported a write in or below it, and the others' tallies of it have changed since the suspension (`mount/redo/replay.rs`).
The report alone would move a chosen time for a write further down. The tallies alone would for a change from before the touch, which can arrive late.

**Cost.** None.

**Test.** `resumed-touch-hides-a-directorys-changes` and `resumed-touch-keeps-a-directorys-chosen-time`. With no stall, the times move forward.

**Attacked.** With nine kinds of change of names, after a lost `utime`, `chmod` or `setxattr`. All hold once they are stored. The bug remained [for the root](resumed-touch-hides-the-roots-changes.md), and for [a change that is not yet stored](resumed-touch-hides-an-unstored-change.md). Both are fixed.
