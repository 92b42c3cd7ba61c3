# An exit with many record locks took time that grew with their square

**Found by** a developer who ran the exit of [many locks](exit-with-many-locks-stalls-its-mount.md) again with `fcntl` in place of `flock`.

**How it showed.** Programs with a lock on each of 24,000 files had not ended nine minutes after they were killed, and the daemon took a whole core.

**Cause.** A close that ends an `fcntl` lock first commits what its process has written to other files. To find those, each close looked at every handle that was open for writing.

**Fix.** The filesystem lists the files that have been written since their last commit (`fs/src/open/written.rs`), and the close looks only at those. An exit with 8,000 locks now takes 1.2 s of processor time.
The other searches of all handles for those of one inode now use an index (`fuse/src/open_files.rs`).

**Left.** Each such close still looks at the files that other processes have written and not closed.

**Test.** The case of this name.
