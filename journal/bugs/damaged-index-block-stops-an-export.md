# One damaged block of the index stops an export (open)

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** One bit was flipped in the index of a volume of 2,000 files. `tarn fsck` said that `tarn export` rescues the files that can still be
read. The export failed with an empty target, though `cp -a` from a mount copied over nine tenths of them.

**Cause.** An export reads every inode before it copies any, through a `Merge`, which ends at the first block that it cannot read. Only a damaged chunk is passed over.

**Test.** `damaged-index-block-stops-an-export`, which is expected to fail.
