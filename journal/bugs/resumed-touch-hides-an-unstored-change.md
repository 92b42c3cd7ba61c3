# A redone touch hid a change of names that another mount had yet to store

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-touch-hides-a-directorys-changes.md).

**How it showed.** A mount touched a directory and stalled. Another made a name there, and the first came back before that was stored. Even after an `fsync`, the directory had the times from before that name. So it was for removals, renames and links.

**Cause.** The redo took no lease on the directory's names, and found the tallies unchanged. Its new generation then hid the other mount's for good.

**Fix.** It takes a shared lease on the names before it compares the tallies, which brings the unsaved changes. That lease is no premise.

**Cost.** One more lease in such a redo.

**Test.** `resumed-touch-hides-an-unstored-change`. With no stall, the times move forward.

**Attacked.** With twenty lost touches between creates, and with a second stall after the redo. The lease on the names caused no conflict, and no time went back.
