# A fork had a later fsync without an earlier one

**Found by** an independent hunt through e47d27c6.

**How it showed.** One mount synced its data during a short cut, and another then synced `done`. The fork had only that.

**Cause.** A checkpoint has only what the steward has heard of.

**Fix.** A fork takes only [a dated index](../one-moment.md).

**Test.** The case of this name.
