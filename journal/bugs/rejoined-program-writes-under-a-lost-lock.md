# After a rejoin, a program went on writing under a lock that it had lost

**Found by** the first hunt, at ae38934.

**How it showed.** A script held `flock` on one file while it changed others. Its mount lapsed and rejoined, and it then overwrote and removed what the lock's next holder had written.

**Cause.** A rejoin refused only old descriptors, and the locked file itself.

**Fix.** While any lock from before a lapse has not been given up, a process can begin no change if it or an ancestor has that file open (`fuse/src/lost_locks.rs`). Ancestors count because
`flock(1)`, `make` and `cargo` leave the work to children. The look at `/proc` can block, so it comes before the request and not within its transaction. A call that was already under way would escape it, so
the mount stays lapsed until such calls have ended (`Call` in `mount/in_use.rs`). Staying lapsed until every lost lock has gone would be simpler, but one idle editor would then keep the whole mount from writing.

**Cost.** None without `--rejoin`, or once the lost locks have been given up. Until then each change waits for a look at its caller. A process that has opened the locked file by itself is refused too,
since the kernel does not say who shares a descriptor, and so are [some callers that the daemon cannot inspect](lost-lock-stops-other-unseen-users.md). A rejoin can come one heartbeat later.

**What is left.** A lock's holder may have others work for it that are not its descendants, such as a server. Nothing in the kernel ties those to the lock.

**Test.** `rejoined-program-writes-under-a-lost-lock`.

**Attacked.** Beside an idle holder of a lost lock, three users ran git, vim, make and SQLite on the rejoined mount, and as fast as without it. Under a container's daemon
[none of them could write](lost-lock-stops-other-unseen-users.md).
