# A watch was deaf if it was received after its sender had ended

**Found by** an attack on [an earlier fix](inotify-watch-of-a-brief-sender-is-deaf.md).

**How it showed.** A helper sent a watch to an old process and ended. That process took it from its socket 1.5 s later, and heard nothing of other mounts.

**Cause.** The daemon swept all processes once, while no process had the descriptor.

**Fix.** A sweep also notes the processes that have a socket with descriptors in it, which `scm_fds` in its `fdinfo` shows. Those are searched at every look until they have received them (`fuse/src/replay/lookout/search.rs`).

**Cost.** A sweep reads one more entry for each socket. A process that never receives its descriptors keeps the daemon looking twice a second, and its own user's searches pay for that.

**What is left.** Other mounts' changes from before the descriptor is received give no event, since nothing shows what a descriptor in a socket watches. And it is lost from sight if it is passed on between two looks.

**Test.** `inotify-watch-that-is-received-late-is-deaf`. `inotify-watch-in-a-socket-misses-events` is expected to fail.

**Attacked.** The watch was heard through a datagram socket, through a connection that had not been accepted, behind another descriptor, by another user, and from a sender that closed it and lived on.
It was still [deaf if a new child received it](inotify-watch-that-a-child-receives-is-deaf.md), as it was before the fix.
