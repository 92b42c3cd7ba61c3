# An open directory that is moved out of the daemon's reach cannot be opened by its new name

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](busy-parent-leaves-a-lock-behind.md). That fix caused it.

**How it showed.** A program had a directory open, and another mount moved it below one of mode 700, which the daemon had no right to search. Every listing by the new name gave `ESTALE`, on an idle mount. So did one of an open subdirectory.

**Cause.** `reinstate` (`fuse/src/namespace/rivals.rs`) gives up on a place that it cannot reach, but the open is turned back all the same, and meets the same rival again.

**Fix.** An open is turned back only if the other node has taken the name. [Otherwise it goes ahead](left-behind-program-cannot-open-its-directory.md).

**Cost.** Each such open takes some tenths of a second, in which the daemon tries to get there.

**What is left.** The daemon cannot guard a node that it cannot open, nor more than 64 for one user. It then tries the lock of the first node, and refuses the open only while that is held (`locked-directory-moved-out-of-reach-cannot-be-opened`).
Two programs that both open the directory before either locks it can both get the lock (`directory-moved-out-of-reach-has-two-holders`). The try can make a `flock -n` in the same microseconds fail.

**Test.** `open-directory-moved-out-of-reach-cannot-be-opened`. It holds if nobody keeps the directory open. The daemon is root, without its two capabilities to search any directory.
