# The end of a lock committed a rewrite that had been broken off

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** An outage failed a locked file's `write` and `close`. Once the store was back, half of the rewrite replaced the file.

**Cause.** The release waited for the unlock, which commits whatever is staged, before it threw the writes away.

**Fix.** It throws such a rewrite away first.

**Cost.** None that we know of.

**Tests.** `lock-commits-a-rewrite-whose-close-failed`.
