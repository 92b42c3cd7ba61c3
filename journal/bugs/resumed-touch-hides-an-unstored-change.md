# A redone touch hides a change of names that another mount has yet to store

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-touch-hides-a-directorys-changes.md).

**How it showed.** A mount touched a directory and stalled. Another made a name there, and the first came back before that was stored. Even after an `fsync`, the directory had the times from before that name. So it was for removals, renames and links.

**Cause.** The redo takes no lease on the directory's names, and finds the tallies unchanged. Its new generation then hides the other mount's for good.

**Test.** `resumed-touch-hides-an-unstored-change`. With no stall, the times move forward.
