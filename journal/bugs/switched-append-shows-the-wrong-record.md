# `sendfile` shows the wrong record after `O_SYNC` is switched to `O_APPEND`

**Found by** the first hunt, at ae38934.

**How it showed.** A descriptor was opened with `O_WRONLY | O_SYNC`, and given `O_APPEND` by `fcntl`. While it raced another mount's appends, `sendfile` on its mount showed
20 pages that the file never had. `read` and the stored file were right.

**Cause.** Such a descriptor writes through the kernel's pages. `fuse_fill_write_pages` copies the record to where the kernel believes the file to end, and unlocks each
whole page, before it sends the WRITE. The daemon drops those pages as soon as it can.

**Why it was left at first.** Whether a handle is direct is settled at its open, and `fcntl` sends no request, so the page is wrong before the daemon hears of anything. Making
these handles direct too would cure it, since [a direct synchronous call is now saved whole](large-synchronous-write-is-short.md). But that needs a look at the caller. Only a write through the
pages is followed by an FSYNC, so it is the one way in which io_uring, Linux's AIO and callers that cannot be seen get a large synchronous write whole. Databases rely on that,
and we know of no program that makes this switch.

**Fix.** Such a handle is direct if the daemon can inspect its `open`, unless it has `O_DIRECT`. That fills no pages, and is what databases use with AIO.

`killed-write-takes-only-itself` then failed, by a fault that all direct synchronous calls had: after 2 s without the next page of the buffer, the daemon committed what it had. It now waits until the page comes or the writer is killed.

**Cost.** A large write through io_uring or AIO on such a handle returns a short count.

**What is left.** A handle whose `open` could not be inspected, or whose `O_DIRECT` is cleared, still goes through the pages. To make those direct too would end the bug and delete that path.
But it gives a short count to every large `O_SYNC` write under a daemon that may not trace, where `whole_writes.rs` demands a full one.

**Test.** `switched-append-shows-the-wrong-record`. `untraced-switched-append-shows-the-wrong-record` is expected to fail.

The first takes 76 s, where it took 3. Two mounts' direct, synchronous appends beside a busy `sendfile` take 0.37 s each. They did so before too, with `O_APPEND` given at the open, and we have not traced that.
