# `chmod ..` changed the volume's root

**Found by** a developer who was working on related bugs, and first recorded in 855589a2.

**How it showed.** Another mount moved a working directory to where the daemon could not follow. `chmod`, `chown`, `touch` or `setxattr` of `..` there then succeeded, and changed the root of the volume.

**Cause.** Such a directory's parent is [limbo](unreachable-parent-stops-all-work.md), a second node of the root. Only its GETATTR was refused, and those calls send none for the last step of their path.

**Fix.** Every request that a program makes of limbo gives `ESTALE`, before it is decoded (`fuse/src/requests.rs`).

**Cost.** None.

**Test.** `unreachable-parent-stands-for-the-root`.

**Attacked.** Twelve more calls through such a `..`, among them `mkdir`, `rename`, `link`, `unlink`, `O_TMPFILE` and `statfs`, all gave `ESTALE` and left the root alone.
