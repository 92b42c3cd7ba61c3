# A write over a mount's own uncommitted append moves with it

**Found by** a tester of the core. [An earlier attack](truncation-erases-later-writes.md) had noted it.

**How it showed.** With no fault. A mount appended a record to an empty file, wrote four bytes at offset 0, and closed. Another mount then closed an earlier write at offset 10. The four bytes were now at offset 15, and no call had failed.

**Cause.** The write leaves its range marked as an append (`origins` in `fs/src/staged.rs`), so the other commit does not see that appends are mixed with plain writes.

**Fix.** What a write replaces of such an append is marked `Origin::Unsure`, which nothing may move (`Staged::mix_with_appends`).

**Cost.** The other mount's commit fails with `EIO` if the record is in its way, as it does if the append was committed before the write.

**Test.** `write-over-an-own-append-moves-with-it`. If the append is committed before the write, the other commit is refused.

**Attacked.** Appends of 1 to 40 MiB were written over at their start and end, beside another mount's earlier write or `O_TRUNC`. That found [a split record](patched-append-is-split.md), which this fix brought.
Small records held, in the random scripts too. A rewrite whose own bytes meet such a record is now refused as well.
