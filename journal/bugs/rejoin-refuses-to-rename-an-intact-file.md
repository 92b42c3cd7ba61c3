# After a rejoin, an intact file could not be renamed

**Found by** a tester of the fixes to losses and heirs. It was never released.

**How it showed.** A mount was frozen for 36 s just after a `chmod`. The steward stored that change, and the mount rejoined by itself. But each `mv` of the file gave `EIO`.

**Cause.** Word that the last changes had survived let the mount rejoin, and left their inodes marked as lost. A rename now consults that mark.

**Fix.** `note_survival` (`coordination/src/mount/losses.rs`) clears those marks too.

**Cost.** None.

**What is left.** If a later change was still waiting for its second copy at the lapse, all the marks stay until an fsync of each file.

**Test.** `rejoin-refuses-to-rename-an-intact-file`.
