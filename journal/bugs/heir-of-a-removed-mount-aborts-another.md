# The heir of a removed mount aborted another mount

**Found by** a developer, whose daemon unmounted itself 0.3 s after it had started, while testers were killing their own mounts on that machine.

**How it showed.** A healthy mount of another volume gave `ENOTCONN` and `SIGBUS`, and its log said only that it was unmounted.

**Cause.** A mount with `--restart` had been killed and cleared away. One heir still starts then, to store what had returned. It opened the connection's abort file by device number, which the kernel had given to the next mount.
When that heir ended, its sentinel aborted that mount. Any FUSE filesystem on the machine could be hit, in any container.

This may also be the [unmount with no recorded fault](../promise-checks.md) in `full-load` 534725, which ran on a shared machine. Its log cannot show that.

**Fix.** The abort file is kept only if our own connection is still up once it has been opened. A daemon also logs that its connection has ended, so that this can be told from a signal.

**Cost.** None.

**Test.** `heir-of-a-removed-mount-aborts-another`.
