# A fork, an unmount and a move of the log succeeded without a stranded chunk

**Found by** a developer who was working on related bugs, and first recorded in b8f9ca9e.

**How it showed.** Bad replies made a checkpoint leave a chunk in an intact segment. A fork or snapshot of that moment gave `EIO` for the file for good.
With a fast log, the last unmount succeeded though the file was only there, and `tarn move-log` left it behind.

**Cause.** Only the index said that a checkpointed segment was still needed, and none of these reads the index.

**Fix.** The head lists the stranded segments. A checkpoint adds to the list, and a compaction takes off those that it has emptied, or that neither a read nor a
listing finds (`upkeep/src/stranded.rs`). A fork copies their live chunks into a pack of its own, and fails if it cannot. While any is listed, the last unmount of a
volume with a fast log fails, and so does `tarn move-log` without `--accept-loss`.

**Cost.** Format 4, which a volume has only while the list is not empty. A fork then reads the whole index.
A segment that is really damaged looks the same, so it makes these commands fail until its file has been removed and `tarn gc` has run.

**Test.** `fork-lacks-a-stranded-chunk` and `stranded-chunk-stays-in-the-fast-log`.

**Attacked.** Eleven commands of the last build without format 4 all refused such a volume, and changed no object. That build still mounted and checked a fork of it, and
mounted the volume itself after `tarn gc`. An unmount [succeeded if it could not read the head again](umount-cannot-reread-the-head.md), and a read-only mount's failed for nothing.
