# An open directory that is moved out of the daemon's reach cannot be opened by its new name

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](busy-parent-leaves-a-lock-behind.md). That fix caused it.

**How it showed.** A program had a directory open, and another mount moved it below one of mode 700, which the daemon had no right to search. Every listing by the new name gave `ESTALE`, on an idle mount. So did one of an open subdirectory.

**Cause.** `reinstate` (`fuse/src/namespace/rivals.rs`) gives up on a place that it cannot reach, but the open is turned back all the same, and meets the same rival again.

**Test.** `open-directory-moved-out-of-reach-cannot-be-opened`. It holds if nobody keeps the directory open. The daemon is root, without its two capabilities to search any directory.
