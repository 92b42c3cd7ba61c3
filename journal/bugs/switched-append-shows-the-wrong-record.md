# `sendfile` shows the wrong record after `O_SYNC` is switched to `O_APPEND` (open)

**Found by** the first hunt, at ae38934.

**How it showed.** A descriptor was opened with `O_WRONLY | O_SYNC`, and given `O_APPEND` by `fcntl`. While it raced another mount's appends, `sendfile` on its mount showed
20 pages that the file never had. `read` and the stored file were right.

**Cause.** Such a descriptor writes through the kernel's pages. `fuse_fill_write_pages` copies the record to where the kernel believes the file to end, and unlocks each
whole page, before it sends the WRITE. The daemon drops those pages as soon as it can.

**Why no fix is possible.** Whether a handle is direct is settled at its open, and `fcntl` sends no request, so the page is wrong before the daemon hears of anything. Making
these handles direct too would cure it, since [a direct synchronous call is now saved whole](large-synchronous-write-is-short.md). But that needs a look at the caller. Only a write through the
pages is followed by an FSYNC, so it is the one way in which io_uring, Linux's AIO and callers that cannot be seen get a large synchronous write whole. Databases rely on that,
and we know of no program that makes this switch. The rule that protects data stays.

**Test.** `switched-append-shows-the-wrong-record`, which is expected to fail.
