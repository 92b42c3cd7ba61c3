# Serving the end of a log failed the next append

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in 42a06e8b.

**How it showed.** Under a daemon in another pid namespace, a program appended 1,000 bytes to a log, and sent them with `sendfile`. Its next `write`
gave `EINTR`, every second time in a loop. A mapping of the log did the same. C's `fwrite` does not try again, and so loses that record.

**Cause.** Filling a page commits the appends in it. The daemon cannot see whether their call has ended, and cannot count on the file's lock, whose holder may be
waiting for that page. So it commits after a lull, and refuses a piece that could continue the call. The next append looks just like one.

**Fix.** The daemon watches a file for the [event that ends each call](sync-writev-split-in-container.md), from the first unseen append that could have a sequel. After a cut,
it accepts the next piece if that event has come.

**Cost.** Under such a daemon, one inotify watch for each open log that gets an append of 256 bytes or more, and one more system call for each such append.
Appends through Linux's AIO raise no event, and can still fail once.

**Test.** `sendfile-fails-the-next-unseen-append`.

**Attacked.** Appends ran beside renames, removals, links and `chmod` of their log, with and without `CAP_DAC_READ_SEARCH`. None failed, but without it [they stalled in the root directory](rotation-stalls-an-unseen-append.md), which is mended.
