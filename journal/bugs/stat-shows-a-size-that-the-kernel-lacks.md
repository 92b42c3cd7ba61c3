# A mapping gave `SIGBUS` within the size that `stat` had shown

**Found by** `stat-drops-mapped-zeros`, which died in two runs of five on Linux 6.18, and at once on 6.12 under emulation. It never did on 7.3.

**Cause.** One thread extends a file while another calls `fstat`. The reply has the staged size. The kernel discards it if any other reply or write has touched
the inode meanwhile, but shows it to the caller all the same. The kernel's own size rises only when the writer next runs, and a fault goes by that.
Linux 7.3 shows its own size while a write is under way.

**Fix.** Until the writer is known to have returned, a reply to another thread first raises the kernel's size by a notification (`nodes/growth.rs`).

To show the older size would be wrong once the write has returned, which the daemon cannot see. To wait until the kernel takes a reply would need the file's lock, which a long write keeps.

**Cost.** One notification from a thread of its own, for the first `stat` by another thread after each extending write, while the file is open for reading and its writer has not closed it.

**Test.** `stat-shows-a-size-that-the-kernel-lacks`. Without the fix it fails within the first few writes on 6.12, and holds on 7.3.
