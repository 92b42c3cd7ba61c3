# A new steward keeps a deleted snapshot's space

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** A large file was written, kept by a snapshot and removed. After a compaction the steward unmounted, and the snapshot was deleted. `tarn gc`
then freed none of the file's packs, and `tarn fsck` showed no leak. They went with the first `tarn gc` after the file's writer had unmounted too.

**Cause.** `Upkeep::delete` takes garbage that is pinned off the head's list, and remembers it only in `abandoned`, which ends with that steward. Its successor
can find the packs only as leaks, and a pack is no leak while its writer is in the head.

**Fix.** A pinned pack stays in the head's garbage while its writer is listed, and each compaction tries it again. That costs every head about 12 bytes a pack, so it is capped at 4,096 packs,
beyond which they go as before. Keeping them in the pack table instead would have let each new snapshot pin them again.

**Test.** `new-steward-keeps-a-deleted-snapshots-space`.
