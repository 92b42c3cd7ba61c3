# The simulator's judge of progress excused too much

**Found by** a reviewer of the changed tests, by reading.

**How it showed.** Since [the register](../register-of-unsaved-writes.md), it passed an unharmed mount's `EIO` though nothing was lost, at any later time, for a narrowing `chmod`, and for any directory's rename.

**Cause.** It asked only whether a harmed mount had writes that it had not committed.

**Fix.** `EIO` takes a kill, a lapse or a refusal since those writes, or a call that has lasted a lease. The excuse ends a lease after a kill, or at the loser's first failed fsync of the file.
A change of mode must grant something, and a renamed directory must have the file beneath it.

**What it then showed.** One of 2,000 new seeds fails, and is not excused: `show 73001968`. A mount loses power with writes staged. A widening `chmod` that begins 32 s later gives `EIO`, and so do later ones, on a new mount too.
The steward takes a vanished mount for a lapsed one, so its entries become losses. That agrees with [semantics](../../docs/semantics.md), where such a call fails until an fsync has, but not with the register's design, which drops a dead mount's entries. Which should give way is undecided.

**A second reader** found it still looser than the manual. Two points are mended: the wait ends at 40 s and not 45, and any mount's failed fsync ends a loss.
So are the other three. The history now says when each fault ends, and a wait is excused only while one keeps the writer out of reach. A kill that others can see loses nothing. Any mount's rewrite ends a loss.
My first try let a rewrite end the wait too, and failed seed 83107512: there a vanished writer still had its lease, and might only have been stalled.

**A third reader** found one excuse that is still too wide: `EIO` after 30 s passes though the writer has been back, or plainly dead, for up to 15 s.

**With [the marks](../marks-of-unsaved-writes.md)** all those excuses went, and [the judge was written again](../judging-the-marks.md). A vanished mount's overwrite does refuse a grant, until a commit or a failed fsync, which settles what seed 73001968 asked.

**Test.** `tools/simulator/src/judge/progress/tests.rs`.
