# A large `read` of unsaved bytes showed parts of two commits

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A `read` covered 74 MiB that its own mount had written and was still uploading, while another mount committed to both ends of the file. Its ends differed.

**Cause.** A [layout](large-read-mixes-two-commits.md) held on to those bytes, so they counted towards the 64 MiB that all layouts may take, and the call got none.

**Fix.** It refers to the staged chunk instead, which lets go of its bytes when they are stored or thrown away. So a layout keeps no upload in memory, and is not charged for any.

**Cost.** None.

**Test.** `crowded-read-mixes-two-commits`.

Nothing keeps a layout's chunks in the store, so a call that a compaction overtakes [starts over](read-across-a-compaction-mixes-two-commits.md).

**Attacked.** Reads of 48 MiB met no error and no zeros while their file was emptied and rewritten 25 times, half of them before the last had been synced.
