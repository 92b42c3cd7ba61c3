# A racing `fallocate` left the kernel an old size

**Found by** the first hunt, at ae38934.

**How it showed.** While a `fallocate` extended a file, `stat` showed the size from before another mount's close, and `sendfile` stopped
short afterwards.

**Cause.** To see whether the kernel had taken a reply, the daemon compared a forced `statx` with a cached one. While a call may be changing
the size, Linux 7.3 discards the reply and shows its own size in both.

**Fix.** The cached size is also compared with the one that the daemon put into its reply.

**Cost.** Such a `stat` waits for the `fallocate`. The other mount's close still waits for only a few seconds, so `sendfile` can have the
old size for as long as the `fallocate` is held up.

**Test.** `fallocate-hides-new-size`.

**Attacked.** A punched hole, a zeroed range, truncations and a write waited behind a slow upload while another mount extended the file. `stat` was
right meanwhile, and `sendfile` after an `fsync`.
