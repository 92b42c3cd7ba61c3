# A large `read` of unsaved bytes showed parts of two commits

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A `read` covered 74 MiB that its own mount had written and was still uploading, while another mount committed to both ends of the file. Its ends differed.

**Cause.** A [layout](large-read-mixes-two-commits.md) held on to those bytes, so they counted towards the 64 MiB that all layouts may take, and the call got none.

**Fix.** It refers to the staged chunk instead, which lets go of its bytes when they are stored or thrown away. So a layout keeps no upload in memory, and is not charged for any.

**Cost.** None.

**Test.** `crowded-read-mixes-two-commits`.

**What is left.** Nothing keeps a layout's chunks in the store (`read-across-a-compaction-mixes-two-commits`). The call must last for seconds, and its file be both rewritten and compacted meanwhile. To prevent
that, a stalled program would have to be able to hold up the deletion of garbage for as long as it liked. Ending the call short [was tried](large-read-ends-short.md), and an error for a later piece comes to the same.
What has not been tried is to hold up only the objects that layouts refer to, by asking every mount before each deletion.

**Attacked.** Reads of 48 MiB met no error and no zeros while their file was emptied and rewritten 25 times, half of them before the last had been synced.
