# One damaged block of the index stops an export

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** One bit was flipped in the index of a volume of 2,000 files. `tarn fsck` said that `tarn export` rescues the files that can still be
read. The export failed with an empty target, though `cp -a` from a mount copied over nine tenths of them.

**Cause.** An export reads every inode before it copies any, through a `Merge`, which ends at the first block that it cannot read. Only a damaged chunk is passed over.

**Fix.** An export passes over a damaged block (`Merge::salvage`). It leaves out every inode that may have had a key there, whatever other runs say of it, since that may be out of date, and reports their paths.
It still copies nothing if that includes the root, or if a run is missing or its table of contents is damaged.

**Cost.** None.

**Test.** `damaged-index-block-stops-an-export`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. A volume with two runs and the log of a killed mount had removals, renames, rewrites, hard links and extended attributes. It was exported 709 times, each with one to four places of its index flipped, zeroed or overwritten.
All exited with 1. 521 rescued a part, in which every file had the right bytes, mode, owner, time and attributes, and every missing path or a directory above it was named. The other 188 copied nothing.
