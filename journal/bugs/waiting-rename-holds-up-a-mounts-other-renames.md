# A waiting rename holds up a mount's other renames

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** While one `mv` waits for a stalled mount's file, every rename between any two directories of the healthy mount waits too, for up to 30 s. So do listings and creates in the `mv`'s directory.

**Cause.** The rename waits for the holder while the kernel has the superblock's rename mutex and both directories' locks. No fix was tried. After an ESTALE the names are looked up under the same locks, and to give up after 2.5 s would have a short stall fail a call.

**Fix**, later: the rename [starts again, and waits before the locks](../before-the-locks.md).

**Test.** `waiting-rename-holds-up-a-mounts-other-renames`.
