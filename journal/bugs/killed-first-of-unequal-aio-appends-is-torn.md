# A killed append was torn from its first piece on, beside a longer or shorter one

**Found by** going through what [the fix for equal lengths](killed-batch-of-aio-appends-is-torn.md) had left.

**How it showed.** A program submitted appends of 32 and 48 MiB to Linux's AIO together, and was killed. The file kept 1 MiB.

**Cause.** The daemon could not tell how long the call was, and so made no use of either length.

**Fix.** Whichever it is, it is unfinished until as many bytes have come as the shortest has. Up to there it is taken back like any other (`Source::may_be_longer`).

**What is left.** From there on, the next piece may go on with the longer or begin the other, so nothing is taken back (`killed-batch-of-unequal-aio-appends-is-torn`, which now kills there). A kill of the
longer just there sends the same requests as one after the shorter has ended, which must be kept. Further on, it may be possible to follow every order of the blocks until only one fits. That has not been tried.

**A way that was probed, and not built.** The ring of completions shows whether a call has ended, even though it does not name its batch. We watched the ring's tail during batches of 32 and 64 MiB, in both orders, and it moved just where the first append ended.
So the piece that follows the shorter's length could be told to be a sequel or a new call. That needs a third state for a piece, in which the savepoint outlives what may be the end of its call, and a new search of the batch at each such place.
It must also read the events themselves, since another thread's completion would make a sequel look like a new call, and a finished append would then be taken back. We judged that too much to add safely at once.

**Cost.** As for equal lengths, up to that point.

**Test.** `killed-first-of-unequal-aio-appends-is-torn`.

**Attacked.** We ran 448 random batches of two to four appends, of 4 KiB to 12 MiB, with vectors, bad addresses, `O_DSYNC` and `O_DIRECT`, and killed each at a random point or after its end.
No byte was wrong, and no batch that had ended lost any. Without those flags, a finished first append was always kept, and among large ones none was torn short of the shortest.
