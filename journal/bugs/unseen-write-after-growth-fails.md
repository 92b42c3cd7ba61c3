# Under a daemon in a container, a write failed after another mount had extended its file

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 5b50a08d.

**How it showed.** A program had its output redirected with `>`. Another mount added a line and closed the file. However much later the program next wrote, it got `EINTR`,
which shells and stdio do not repeat. ae38934 gave no error.

**Cause.** A write is [in doubt](rwf-append-overwrites.md) at the size that its kernel knows. Other mounts' commits were passed on to the kernel only for files that are open for reading,
so for a write-only one that size stayed as it was.

**Fix.** They are also passed on for a file that a program which cannot be seen has opened for writing without `O_APPEND`. An append then comes at the new size, and a write at the old one is plain.

**Cost.** A close waits for those kernels too, for up to 0.3 s, as it does for readers'. If one is not told by then, the write fails as before.
When three mounts append with an unseen `RWF_APPEND` and sync without a pause, more of the collisions now come at the `fsync`, as `EIO`, and fewer at the write, as `EINTR`: a quarter of the syncs failed, against 3%. No synced record was lost.

**What is left.** A write that comes [while the other mount is closing](unseen-writes-at-the-end-fail.md).

**Test.** `unseen-write-after-growth-fails`.

**Attacked.** Three mounts in containers overwrote, synced, appended to and truncated two files through write-only descriptors for 15 s. No call failed or took over 0.4 s, and nothing was lost.
On a busy machine a debug build made half as many calls as a release build of 71999aae.
