# One lost lock kept a container's whole mount from writing

**How it showed.** Under a daemon in a container, with `--rejoin`, one user's idle program had a lock from before a lapse. Every change by every user then gave `EIO`, for as long as that program lived.

**Cause.** Whoever [may be relying on a lost lock](rejoined-program-writes-under-a-lost-lock.md) is refused, and that included every caller that the daemon cannot inspect.

**Fix.** Such a caller is judged by its user id, which every request has. It is refused only if the locked file is open by the same user, or if one of the two is root (`fuse/src/lost_locks.rs`).

**Cost.** An unseen child of the lock's holder can write if neither is root and their user ids differ, as after `sudo -u`, or in a rootless container.

**Why no fix is possible** for the same user's other programs. The kernel gives the process id 0 to every caller outside the daemon's pid namespace (`pid_nr_ns`), and a request to open, make or remove
a name carries no lock owner. So their requests are the same as the holder's, and to let them pass would let it overwrite the next holder's work. `hostPID` avoids this.

**Test.** `lost-lock-stops-other-unseen-users`. `lost-lock-stops-its-users-unseen-programs` is expected to fail.

**Attacked.** The holder's user can write again once the holder has ended. A child with another user id does write under the lost lock (`unseen-child-writes-under-a-lost-lock`, open).
