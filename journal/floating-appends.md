# An append that moved after it had been read

**The problem.** Appends take their offset at their commit, so that many mounts can share a log. Until then
their own mount showed them at the present end. If another mount committed first they moved, and a reader who
had just passed them met their tail again. `tail -f` beside a writer would do that all day, but the history
checker read each log in one go, and saw it once, in CI, after 18 million clean operations. A follower that
was then written for it found 7,579 in 90 s.

| Option | Verdict |
| --- | --- |
| Hide appends until their commit | A program must see its own writes. |
| Fix their offset when they are read | They would overwrite another mount's closed append. |
| Hold the file's lease from then until the close | One `tail -f` would stop every other writer. |
| **A read that reaches them commits them** | Chosen, and the only one built. The commit waits for no PUT. |

The hard part is that a commit must fall [between `write()` calls](whole-writes.md). A `read` can wait for the
kernel's lock on the file. A mapping or a `sendfile` holds a page that the lock's holder may be waiting for.

Our first version gave such a reader 5 ms and then cut the call short. That split 4 of 84 appends of 2.5 MB,
with no fault in sight. Now it goes ahead without the lock only when the last piece is too short to be followed
by another, or when the call has stalled for two seconds. The same probe then had no short write in 240.

It also made a deadlock, found by reading: a write at an offset dropped the pages under it while it still had its turn,
and the reader of one of them was waiting for that turn.

A `sendfile` could still see them with no request, if the descriptor had been switched to `O_APPEND` after it was
opened, as `make` does to its output: its writes went through the kernel's pages. Now all writes are direct but
synchronous ones at an offset, which need the FSYNC that follows only that way. For synchronous appends we first tried
dropping the pages before we replied, and a probe still saw the wrong record once in 150: the kernel fills the page
before it asks. They are direct too, at the price of a short count above 1,016 KiB.

## Two more of the kind

Both came from asking what else a mount shows before it is committed.

- **A lapse takes back what was read.** A follower would carry on from an offset at which there were now
  other bytes. Its descriptor now fails with `EIO`.
- **The zeros that fill a mapped last page were written back**, as far as the size that the kernel had by then,
  over another mount's closed append. They are now left out unless a program has stored there. The rest of the page
  is still written whole. To merge it by the byte we would have to keep a copy of every mapped page.
