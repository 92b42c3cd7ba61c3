# A read-only bind mount could mark a directory

**Found by** a tester of the store's rules and of permissions.

**How it showed.** A container that has the volume read-only can mark its directories as rebuildable, so that a writer's closes there are no longer durable.

**Cause.** The mark was an `ioctl`, which the kernel passes to FUSE whether or not the mount is writable. The daemon also took user 0 for an administrator, and did not ask whether the parent may be searched.

**Fix.** The request is a `setxattr`, which the kernel guards. It takes the right to search the parent, and the owner or `CAP_FOWNER`. Looking up the caller's descriptor in its mount table was rejected: another thread can swap that, and the look takes the right to trace.

**Cost.** `tarn rebuildable` must be of the same release as its daemon.

**Test.** `read-only-bind-mount-marks-a-directory`.
