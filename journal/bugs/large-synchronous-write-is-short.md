# A large synchronous write returned a short count

**Found by** the first hunt, at ae38934.

**How it showed.** A `write` of 5 MiB returned 1,016 KiB if its descriptor had `O_SYNC` with `O_RDWR` or `O_APPEND`, or if it had `RWF_DSYNC`. A `writev` of 1,000 small buffers was cut
short too. A program that ignores the count lost the rest.

**Cause.** The kernel follows no direct write with an FSYNC. So each piece was synced, and made the last of its call, lest a crash tear it.

**Fix.** The daemon fetches the rest of the call from its program's memory, and stages and syncs all of it before it answers the first piece. The later pieces are only acknowledged
(`write/synchronous.rs`). To sync at the last piece would be simpler, but if that failed, `fuse_direct_io` would return the earlier pieces' count, and so confirm bytes that were not saved.
Where the buffer cannot be read, the call is saved up to there and returns that count.

**Why no fix is possible for the rest.** If the caller cannot be inspected, nothing shows whether a piece is its call's last. It must then be synced before it is answered, and to let
the call go on after that would tear it. The event that ends a call cannot hold the call up. A handle that goes through the page cache would get an FSYNC, but its reads would go that way too,
and a `read` of any size could then show pages of two commits.

**Letting the call go on** was tried in 2403bb13, which syncs each piece of a call that does not append. The count is then full, and `untraced-synchronous-write-is-short` holds. But another mount saw 40 sizes of 51 that lay within a call
(`untraced-synchronous-write-is-seen-in-part`), so we undid it. The case for it is stronger than we had thought, though. The short count does not save a call that never returns: a kill and a crash left 1,040,384 bytes of 4 MiB with it, and
1,048,528 without. And a program that loops on the count shows others the same parts. To choose it means excepting such calls from promise 14.

**Cost.** Such a call's bytes are copied twice. If another thread unmaps the buffer during the call, the file can have more of it than the call returns.

**Test.** `large-synchronous-write-is-short`. `untraced-synchronous-write-is-short` shows what is left.

**Attacked.** It held at a quota, through an outage of 8 s, and for five threads that appended from two mounts under a signal each millisecond, killed programs, untouched buffers, one mapped from a cold file, and a limit on the
file's size. A buffer that maps the end of the very file that it is appended to can still give a short count, which is a true one. The call after one that met a bad address
[was mistaken for it](synchronous-write-is-taken-for-the-last.md).

**Rings.** A descriptor that may be one of io_uring's direct ones is treated as synchronous, so the same holds for it (`untraced-rings-write-is-short`). Its `O_TRUNC` is saved at once, since no close may follow (`rings-rewrite-is-seen-empty`).
