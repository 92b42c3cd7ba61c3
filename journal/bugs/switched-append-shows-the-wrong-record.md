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

**Tried, and undone.** 6aa7a96e made such a handle direct if the daemon could inspect its `open` and it had no `O_DIRECT`. The case held. But a large write through io_uring or AIO then returned a short count,
where the manual had promised a full one, and the bug remained for all other such handles.

That trial found a fault of all direct synchronous calls, whose fix stays: after 2 s without the next page of the buffer, the daemon committed what it had. It now waits until the page comes or the writer is killed.
It also showed that two mounts' direct, synchronous appends beside a busy `sendfile` take 0.37 s each, which we have not traced.

| Other options, by reading the kernel | Why not |
| --- | --- |
| Drop the pages before the WRITE is answered | It only narrows the race. A `stat` can raise the kernel's size between its choice of the offset and its copy, and the wrong page is then readable before the WRITE is sent. The last page may also be locked by that very request. |
| Fail the WRITE, which makes the kernel distrust its pages | The same race remains, and every such append would fail. |
| Take the write token exclusively | The other mount's record is in place before the daemon hears of this one. |

**Fix.** The wrong page cannot be prevented, but it does no harm while it lies beyond the kernel's size, and the daemon decides when that rises. So there are two rules (`mirror/paged_writers.rs`):

- While such a handle is open, the size rises only under the file's lock. A LOOKUP or refresh that would raise it is voided, and a SETATTR of our own brings it instead. A request that has the lock already, such as
  an FSYNC or a seek to the end, says so, and is not made to wait for itself.
- An append's pages are dropped before it is staged. The last one may be locked by that very request, so the drop does not wait for it.

Our first try took a piece that ends on a page's boundary to have no locked page, and hung. The first piece of an unaligned record has one. `switched-appends-on-two-mounts` found that.

**Cost.** An append that ends in a locked page waits about a millisecond for the drop to be seen held up. Beside any such handle, another mount's growth of the file costs a SETATTR, and waits for a `write` that is under way, for
up to 0.3 s unless the handle has appended. We did not time those. A daemon that may not trace its callers cannot tell that an `fsetxattr` or `futimens` has the lock, so one that races with that growth can fail with `ESTALE`.

**After a stall** a notification raises the size, lest `sendfile` cut another mount's closed bytes off. That was barred only once an append had been seen, since nothing shows the switch before. A first append met it in 3 of 72 tries
(`append-switched-after-a-stall-shows-the-wrong-record`). Now the lock is tried first beside any such handle, for 250 ms.

**What is left**, by reasoning. If the lock is not to be had in that time, the notification goes ahead, unless an append has been seen. So a first append that is held up for that long before it sends its WRITE can still meet it.
To bar it then too would hide another mount's close from `sendfile` whenever a plain synchronous write is held up. Any append can also meet the reply to a CREATE that finds the file, which cannot be voided.

**Test.** `switched-append-shows-the-wrong-record` and `switched-appends-on-two-mounts`. Both failed before. `queued-synchronous-write-is-short` guards what the trial broke.
