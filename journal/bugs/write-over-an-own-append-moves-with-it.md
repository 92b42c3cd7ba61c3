# A write over a mount's own uncommitted append moves with it

**Found by** a tester of the core. [An earlier attack](truncation-erases-later-writes.md) had noted it.

**How it showed.** With no fault. A mount appended a record to an empty file, wrote four bytes at offset 0, and closed. Another mount then closed an earlier write at offset 10. The four bytes were now at offset 15, and no call had failed.

**Cause.** The write leaves its range marked as an append (`origins` in `fs/src/staged.rs`), so the other commit does not see that appends are mixed with plain writes.

**Test.** `write-over-an-own-append-moves-with-it`. If the append is committed before the write, the other commit is refused.
