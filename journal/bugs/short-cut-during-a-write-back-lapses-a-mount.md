# A short cut during a write-back lapsed a mount

**Found by** a developer, repeating `contested-files-outlast-faults`: 2 runs of 62 failed by it.

**How it showed.** After a cut of 2 s, a mount said that a change which had returned was lost. Sometimes it needed `tarn rejoin`, though it had `--rejoin`.

**Cause.** A write-back waits only so long for its mark, and that timeout dropped the mark in flight. A change whose caller has gone can no longer be voided, so it counts as returned, with all that came before it.

**A wrong guess.** Bursts also return without a second copy. A build that logged both found no burst at all in this load, and a dropped change before each of two lapses.

**Fix.** The mark is left to get its second copy or be voided (`unless_given_up`).

**Cost.** None.
