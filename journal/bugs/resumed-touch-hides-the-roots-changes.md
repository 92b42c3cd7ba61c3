# A redone touch of the root took its times back to before a confirmed create

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-touch-hides-a-directorys-changes.md).

**How it showed.** As for any directory before that fix, but in the volume's root.

**Cause.** The redo dated a directory afresh only if a write in it had been reported. `note_below` (`fs/src/uses.rs`) stops short of the root, which no rename can move.

**Fix.** For the root it goes by the tallies alone.

**Cost.** A time that was chosen for the root can be dated afresh, if another mount's earlier change of its names arrives only during the stall.

**Test.** `resumed-touch-hides-the-roots-changes`. With no stall, the times move forward.

**Attacked.** With many lost touches, a cut, two stalls and a mount that had just begun. All hold. Its cost took only a short cut, and other directories paid it too. That is [fixed](resumed-touch-loses-its-chosen-time.md).
