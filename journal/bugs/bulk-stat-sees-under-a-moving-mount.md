# Renaming a directory above a mask let the bulk stat see under it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 0119eaac.

**How it showed.** A user kept exchanging two directories of their workspace, one of which held a mask. The `ioctl` behind `tarn fsmonitor` then
told them of a file under that mask, thousands of times in five seconds.

**Cause.** The daemon [finds what a mount covers](bulk-stat-sees-under-mounts.md) by its path in the caller's table. By the time that it followed the
path, that led to another inode.

**Fix.** A path is also left out if any of its names is that of one of the caller's mount points in the volume. The kernel lets nobody rename a
mount point of their own namespace.

**Cost.** Git itself looks at the files that have such a name elsewhere in the tree, and at those below them.

**Test.** `bulk-stat-sees-under-a-moving-mount`.

**Attacked.** The same race told nothing with a mount point whose name has a space, a backslash and a newline.
