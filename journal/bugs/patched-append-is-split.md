# A large append is split after a write over its start

**Found by** a tester of the fixes to moved appends. It came with [one of them](write-over-an-own-append-moves-with-it.md).

**How it showed.** Mount B wrote a few bytes just beyond 1 MiB in an empty file, and kept it open. A appended a little over 1 MiB, wrote over the first four bytes, and closed.
After B's close, which succeeded, B's bytes lay in the middle of the record. The build before moved the record whole, and A's write with it.

**Cause.** Only the chunk that was written over becomes `Origin::Unsure` (`Staged::mix_with_appends`). The next is still an append that begins with its first byte, so `Merge::of` moves the rest without it.

**Fix.** The whole run of uncommitted appends that a write touches keeps its offsets.

**Cost.** Another mount's earlier write into any of that run is refused with `EIO`, and not only one into the chunk that was written over.

**Test.** `patched-append-is-split`. If the append is committed before the write, B's commit is refused and the record stays whole.

**Attacked.** 81 mixes of size, overwritten place and other mount's call split no record. The build before split 19, and the one before that 4, where the write began ahead of the append. About 9,000 random scripts gave no new refusal.
One narrow form is left. If a write replaces exactly the first MiB of an append that is already in a pack, or committed, the rest can still move without it. For a committed one that was always so ([the case](append-is-split-behind-an-overwritten-chunk.md)).
