# Before Linux 6.18, a file that was held without a handle was reclaimed

**Found by** a developer who was working on related bugs, and first recorded in fc84064c.

**How it showed.** A file that was only bind-mounted, or held by an `O_PATH` descriptor, gave `ESTALE` once another mount had removed it and compacted.

**Cause.** Those kernels cannot be asked to evict an inode, which is how [a mount tells what is in use from what is cached](open-fifo-and-bound-file-are-reclaimed.md). So such files were never spared.

**Fix.** Whatever the kernel still holds is now spared on every kernel. An older one is told to drop the names under which it has seen the file, and then forgets the file unless it is in use
(`fuse/src/references.rs`). A name is left alone if the kernel knows what has since taken it, because dropping that would unmount whatever is mounted there.

**Cost.** On such a kernel the daemon keeps up to eight names for each cached file. A removed file that stays cached under some other name keeps its space until that name is looked up or evicted.

**Test.** `held-file-is-reclaimed-on-an-older-kernel`. It refuses the daemon's requests to evict, as such a kernel would. No real one was at hand.

**Attacked.** With eviction refused, files with several links, in directories that either mount had renamed, or only listed, were reclaimed as soon as without that. A renamed file that was held, a FIFO, a link and a directory were kept.
