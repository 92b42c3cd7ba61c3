# A redone touch of the root takes its times back to before a confirmed create

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-touch-hides-a-directorys-changes.md).

**How it showed.** As for any directory before that fix, but in the volume's root.

**Cause.** The redo dates a directory afresh only if a write in it has been reported. `note_below` (`fs/src/uses.rs`) stops short of the root, which no rename can move.

**Test.** `resumed-touch-hides-the-roots-changes`. With no stall, the times move forward.
