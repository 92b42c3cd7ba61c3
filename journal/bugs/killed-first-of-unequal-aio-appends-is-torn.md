# A killed append was torn from its first piece on, beside a longer or shorter one

**Replaced:** such appends are now [refused](../what-a-queue-hides.md), and this fix and its first two tests are deleted.

**Found by** going through what [the fix for equal lengths](killed-batch-of-aio-appends-is-torn.md) had left.

**How it showed.** A program submitted appends of 32 and 48 MiB to Linux's AIO together, and was killed. The file kept 1 MiB.

**Cause.** The daemon could not tell how long the call was, and so made no use of either length.

**Fix.** Whichever it is, it is unfinished until as many bytes have come as the shortest has. Up to there it is taken back like any other (`Source::may_be_longer`).

**Beyond that length** the next piece may go on with the longer or begin the other, so at first nothing was taken back (`killed-batch-of-unequal-aio-appends-is-torn`). The daemon now notes the end of the ring of completions there, and looks again when a piece follows (`intent/queued/completions.rs`).
If nothing has changed, the call goes on to the next length at least. If there is an event for a write of just so many bytes to this file, a new call begins. Any other event, such as another thread's, leaves it in doubt, and the call is kept.

**What is left.** A kill of the longer just at the shorter's length sends the same requests as one after the shorter has ended, which must be kept (`aio-append-killed-at-anothers-length-is-torn`). The ring ends with the program.

**Cost.** As for equal lengths, and two more looks at each such place.

**Tests.** `killed-first-of-unequal-aio-appends-is-torn`, `killed-batch-of-unequal-aio-appends-is-torn` and `killed-aio-append-takes-only-itself`.

**Attacked**, before the ring was read. We ran 448 random batches of two to four appends, of 4 KiB to 12 MiB, with vectors, bad addresses, `O_DSYNC` and `O_DIRECT`, and killed each at a random point or after its end.
No byte was wrong, and no batch that had ended lost any. Without those flags, a finished first append was always kept, and among large ones none was torn short of the shortest.
