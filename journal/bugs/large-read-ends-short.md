# A large `read` ended short because its file was committed

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A `read` of 96 MiB returned 17 MiB, while another thread synced the same file. No byte had changed. Many programs take a short count for the end of the file.

**Cause.** [A call that had no layout](large-read-mixes-two-commits.md) for its next piece was ended at any commit. That came of more than 64 MiB of unsaved bytes in all the layouts, of
a file in very many fragments, or of a compaction.

**Fix.** Such a piece shows the latest commit. The short count had helped nobody, since a program that goes on reads those same bytes with its next call.

**What is left.** If that commit has changed bytes on both sides of the piece's start, the call shows parts of two, as every large call did before there were layouts.

**Cost.** None.

**Test.** `large-read-ends-short`. [A later entry](crowded-read-mixes-two-commits.md) says how much of that is left.

**Attacked.** Reads of 130 MiB were whole and right while two mounts rewrote and synced the same bytes, up to 80 MiB at a time.
