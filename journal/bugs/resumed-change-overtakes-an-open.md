# A change that was made again came between the two halves of an open

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in d3f39ebc.

**How it showed.** A mount ran `rm out` or `mv dir dir.old`, and stalled. Another began to open `dir/out`, and the first came back between the
lookup and the open. The write, fsync and close succeeded, and the file was not at its path. A thousand other lookups in between had the same effect on a move.

**Cause.** A write was reported only at the open, and its directory came from a table of 1,024 hints.

**Fix.** While any writer is absent, a mount keeps the name and the ancestry of the latest 32,768 files that it has looked up (`crates/fs/src/lookups.rs`). An open for writing
takes leases on those and reports them. If they have changed and such a writer is back, it fails with `ESTALE`, and the kernel walks the path again.

**Cost.** Some megabytes until 40 s after an absence, and leases on the directories above.

**Test.** `resumed-change-overtakes-an-open`.

**Attacked.** With opens in a loop during a slow redo, beside creates, renames over the file and changes of its directory's mode. The last two let `ESTALE` reach the program ([mended](open-gives-estale-during-a-redo.md)).
