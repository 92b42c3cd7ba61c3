# A `stat` as an outage began brought `SIGBUS` to a program that had the file mapped

**Found by** a developer who was working on related bugs, and first recorded in 0e3906cc.

**How it showed.** One process called `fstat` on a file every 20 ms, and another touched its mapping, with `MADV_RANDOM`, during an outage of 93 s. That one got `SIGBUS`,
and could not be killed while it waited.

**Cause.** Pages are [revoked](stale-pages-after-stall.md) 200 ms before the read lease ends, and a `stat` in that time is still answered. It marked the file as caught up with,
and so the daemon forgot that its pages had been taken away. The fault was then given the deadline of one on a page that had never been read.

**Fix.** An answer from the last moments of a read lease does not count as catching up. The file stays marked until the lease has been renewed.

**Cost.** None.

**Test.** `stat-makes-a-fault-impatient`.

**Attacked.** The daemon was paused as an outage of 98 s began, so that its sentinel took the page, beside a loop of `fstat` and `open`. The fault waited, and its program lived.
