# `sync` and `syncfs` save nothing (open)

**Found by** the first hunt, at ae38934.

**How it showed.** A program wrote to a file, kept it open and called `syncfs`. The daemon was killed, and the file had its old bytes.

**Cause.** `fuse_sync_fs` returns at once unless the connection's `sync_fs` is set, which the kernel does only for virtiofs and for `fuseblk`.

**What is done.** Tarn answers SYNCFS, and asks for it where the kernel offers `FUSE_HAS_SYNCFS`, which Linux 7.3 does not. A `fuseblk` mount gets it today, and [was tried and rejected](../syncfs.md).

**Test.** `syncfs-saves-nothing`, which is expected to fail on such kernels.
