# Under a daemon in a container, a lost lock either stops everybody or lets its holder's child write

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a43ff654.

**How it showed.** With `--rejoin`, one idle program had a lock from before a lapse. Every change by every user then gave `EIO`, for as long as that program lived.
A first fix let a caller pass if its user id differed from the holder's and neither was root. A child of the holder that had taken another id, as in a rootless container, then overwrote the next holder's work.

**Cause.** Whoever [may be relying on a lost lock](rejoined-program-writes-under-a-lost-lock.md) must be refused, and a user id does not show who that is.

**Fix.** The first fix is undone. Every caller that cannot be inspected is refused until the lock has been given up, and the log names the inode (`fuse/src/lost_locks.rs`).

**Cost.** Availability. Under such a daemon, a mount that has lost a lock is as good as lapsed until the holder has let go, which is still sooner than without `--rejoin`. `hostPID` avoids that.

**Why no fix is possible** for the others. `fuse_get_req` in `fs/fuse/dev.c` gives a request its caller's user id, group id and `pid_nr_ns` of the daemon's namespace, which is 0 for everybody outside it.
A request to open, make or remove a name carries no lock owner, and `fork` and `setuid` send nothing. A child that has inherited the descriptor first shows itself by the FLUSH at its end, when the harm is done.
So `lost-lock-stops-other-unseen-users` and `unseen-child-writes-under-a-lost-lock` send the same requests up to their `mkdir`, which one wants made and the other refused, but for a group id that a child can change as well. The same goes for
`lost-lock-stops-its-users-unseen-programs` and the holder itself. The case that guards data wins.

**Test.** `unseen-child-writes-under-a-lost-lock`. The other two are expected to fail.

**Attacked.** The daemon's reads were traced during a `mkdir` by a stranger, and by a child of the holder that had taken the same user and group. Their four requests were the same, byte for byte, but for their numbers:
pid 0, no handle, no lock owner, no extension. The child's FLUSH came afterwards. The extensions that can be asked for describe the new inode and its directory, not the caller's descent. So the trade stands: a refusal loses
nothing, and is no worse than doing without `--rejoin`. But a daemon that does see its callers [could be made to refuse them all](slow-inspections-stop-other-users.md).
