# `sync` and `syncfs` save nothing (open)

**Found by** the first hunt, at ae38934.

**How it showed.** A program wrote to a file, kept it open and called `syncfs`. The daemon was killed, and the file had its old bytes.

**Cause.** `fuse_sync_fs` returns at once unless the connection's `sync_fs` is set, which the kernel does only for virtiofs and for `fuseblk`.

**Why no fix is possible.** Nothing else reaches the daemon. The kernel writes back dirty pages and inodes, but a direct write leaves neither, and a write-back could not be told
from a routine one. Linux 7.3 speaks protocol 7.46. The flag `FUSE_HAS_SYNCFS` comes with 7.47, for daemons that have `CAP_SYS_ADMIN`. Tarn should ask for it once a kernel
that offers it can be tested. The flag was still waiting in the FUSE tree for a later release when we last looked.

A `fuseblk` mount would get the request today. We did not try that: it needs root and a block device of its own for each mount, which a daemon in a container does not have.

**Test.** `syncfs-saves-nothing`, which is expected to fail.
