# While a lock was lost, one user could keep all the others from writing

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 4fdcbf61.

**How it showed.** After a rejoin, a user with no lock made 300 calls from a process with a hundred ancestors and 900 descriptors in each. Another user's `mkdir` gave `EIO` after 10 s.

**Cause.** [While a lock is lost](rejoined-program-writes-under-a-lost-lock.md), each caller's descriptors and its ancestors' are looked at, by four threads for everybody. A caller whose turn
does not come counts as one that cannot be inspected, and [those are all refused](lost-lock-stops-other-unseen-users.md).

**Fix.** Each user has a share of two of those threads, and there are 64 (`fuse/src/lost_locks.rs`). The ids of a rootless container count as their owner's.

**Cost.** Up to 60 more threads while a lock is lost. One user's calls are looked at two at a time, and not four.

**Test.** `slow-inspections-stop-other-users`.

**Attacked.** With two such users at once, of 150 calls each. A third user's `mkdir`, write, rename, append and removal all succeeded, in 0.1 s.
