# `sync` and `syncfs` save nothing (open without a loop device)

**Found by** the first hunt, at ae38934.

**How it showed.** A program wrote to a file, kept it open and called `syncfs`. The daemon was killed, and the file had its old bytes.

**Cause.** `fuse_sync_fs` returns at once unless the connection's `sync_fs` is set, which the kernel does only for virtiofs and for `fuseblk`.

**Fix.** A writable mount is [a `fuseblk` mount of an empty loop device](../syncfs.md). Where the daemon can have none, the bug remains.

**Test.** `syncfs-saves-nothing` and `syncfs-saves-every-kind-of-write`. `syncfs-saves-nothing-without-a-loop-device` is expected to fail.
