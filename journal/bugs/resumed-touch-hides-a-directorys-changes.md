# A redone touch takes a directory's times back to before a confirmed create

**Found by** a tester of the core.

**How it showed.** A mount touched a directory, and was paused for 2 s. Another made a file in it, and closed that. Afterwards the directory had the new file, and exactly the modification and change times that it had had without it.

**Cause.** A create changes only its own mount's tally, which has no lease and so is no premise. The redo stores the attributes as they first were, and their new version hides every earlier tally (`set_attributes` in `fs/src/attributes.rs`).
Only files are dated afresh.

**Test.** `resumed-touch-hides-a-directorys-changes`. With no stall, the times move forward.
