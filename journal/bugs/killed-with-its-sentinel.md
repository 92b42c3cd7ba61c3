# A daemon that is killed with its sentinel can leave processes that cannot be killed

**Found by** a developer who was working on related bugs, and first recorded in c430b5b0.

**How it showed.** On Linux 7.3 only with a daemon that was [waiting on its own mount](mount-on-home-deadlocks.md), which is fixed. On older kernels also
[while the daemon drops a file's pages](../reaching-inodes.md#killed-while-dropping-pages).

**Tried.** That second state was staged again on 7.3, with no tracer: one page's reply withheld, a drop waiting for it, another page's request unread, and both processes killed.
The drop waits in `invalidate_inode_pages2_range_killable` there. Every thread had gone within two seconds, and a `stat` on the mount returned. So there is no case that could be listed as failing.

**Why no fix is possible** on a kernel where that wait cannot be killed. `fuse_dev_release` aborts the connection only when its last descriptor goes, and a notification is a `write` to one,
which holds it. Only a living process can abort it otherwise, and whatever kills the sentinel too would kill a second one. The kernel's own timeout for requests, from Linux 6.15,
would also end a mount whose daemon is merely frozen, or on which a program waits for a lock.

**Test.** `kernel_cache/killed_dropping.rs` holds the thread with a tracer, so that every kernel is in that state, and checks that `tarn umount` ends it.

**Seen again, on 7.3, with `--restart`.** [The workspace check](../last-check-of-0.2.0.md) met it in a crash of four machines. Two threads were waiting for a `chown` of their own mount, and held the table of descriptors that has the bequest.
`restart-hangs-if-killed-with-its-sentinel` showed it in 3 runs of 3, within four kills. Its control, without `--restart`, held through 30.
Once `--rejoin` left a bequest too, it had that hang as well: at the third kill, where the build before held through 30.

**Fix for that.** Such a thread has a table of its own, and had closed the connection in it, but not the socket in which the bequest keeps another descriptor of that. It now closes both.
The case then held through 30 kills with either flag. By the code, the sentinel's own threads still share that socket, which matters only on a kernel where their wait for a page cannot be killed.
