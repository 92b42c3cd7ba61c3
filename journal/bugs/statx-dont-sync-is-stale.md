# `statx` with `AT_STATX_DONT_SYNC` shows old attributes

**Found by** the first hunt, at ae38934.

**How it showed.** On a descriptor, it showed the mode from before another mount's `chmod` and fsync.

**Cause.** The flag tells the kernel to answer from what it has, and `statx(2)` warns that the answer may then be inaccurate.

**Why no whole fix is possible.** `fuse_update_get_attr` (`fs/fuse/dir.c`) tests the flag before it looks at whether its copy has expired or been invalidated, and sends no request. So the daemon
can neither answer the call nor delay it. It could only push each change into every kernel beforehand, and that fails for a mount that is stalled. Nor does it know of
a descriptor that was opened with `O_PATH`, so every change would wait for every mount that has ever looked the file up, to give a caller what it has declined.

**What holds.** With a path, the call's own lookup fetches the attributes. On a descriptor that is open for reading, the size is current once another mount's close has returned.

**Fix.** A new mode is now announced as a new owner is, so an open file's kernel has all three attributes that it acts on. The `chmod` does not wait for that round, but the next close or sync does.

**What is left.** Times, link counts, `O_PATH` descriptors and stalled mounts stay as cached, which `statx(2)` allows. To announce times too would start a round for every `touch` of a shared file.

**Test.** `statx-dont-sync-is-stale`.

**Since then.** Every change of a regular file's links, times or extended attributes is announced too (`statx-dont-sync-shows-an-old-link-count`). So after such a change of a file that other mounts may know, the mount's next close waits for a round, which was not measured.
Directories' times and links, `O_PATH` descriptors and stalled mounts still stay as cached, as do the size and times that a commit gives a file which is open only for writing.
