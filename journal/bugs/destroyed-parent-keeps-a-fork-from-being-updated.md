# Destroyed parent keeps a fork from being updated

**Found by** an independent hunt through e47d27c6.

**How it showed.** Once the fork between them has been destroyed, a fork of a fork cannot be brought up to date from their ancestor.

**Cause.** The merge read the head of the fork between them as a live one.

**Fix.** It reads that head in any phase. See [the design](../safe-merges.md).

**Test.** `destroyed-parent-keeps-a-fork-from-being-updated`.
