# In an outage, one of two `sendfile` calls on a page waited for nearly 80 s

**Found by** an attack on [an earlier fix](write-behind-a-later-sendfile-outwaits-deadline.md).

**How it showed.** With a `write` and two calls of `sendfile` on one page of a mount that was cut off, the first `sendfile` waited for 73 to 77 s in about one file in eight.

**Cause.** When a readahead fails, the kernel tries the page again, and a second try shared the first one's deadline only if it came at once and from the same thread. But it falls to whichever
waiter locks the page first. The other `sendfile` kept the page until its own time was up. The first one's try then passed for a new call, since its thread had had a failure.

**Fix.** A read of pages that follows a failed one on the same file shares its deadline, whatever its thread (`repeats` in `fuse/src/requests/queues.rs`). A fault still gets its own.

**Cost.** Once one `sendfile` has run out of time, the others that wait for that file's pages fail with it, however young they are.

**Test.** `two-sendfiles-beside-a-write-outwait-deadline`.

**Attacked.** With a new `sendfile` every 0.2 s on other pages of one file, no call waited over 43 s. But each failure makes the next call overdue, so on a slow store [they went on failing after the outage](sendfile-fails-after-an-outage.md). The rule is now narrower.
