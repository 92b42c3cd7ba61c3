# A redone commit moves an append whose reader has stalled too

**Found by** a tester of stalls, attacking [an earlier fix](resumed-commit-moves-a-read-append.md).

**How it showed.** A mount stalled in a close that put another's record behind its own write. A third read the record where it was, and was then paused, cut off or killed. The close succeeded, and the record had moved.

**Cause.** A read is reported to an absent writer only when its mount writes, leaves or gives back the lease (`mount/uses.rs`). A mount that loses its leases reports nothing, and reads count as unknown only after a change of steward.

**Fix.** The steward already tells every mount which keys a suspended one held (`ToMount::Unheard`). A mount that resumes now takes those inodes to have been read (`Redo::note_unheard`), and all inodes if it has missed such reports.

**Cost.** A mount that only held the file's lease, as after a `stat`, counts as a reader if it is suspended. A commit that moves appends then lapses its mount, and other saves are dated afresh.

**Test.** `resumed-commit-moves-an-append-whose-reader-stalled`. If the reader does not stall, the close fails and the record stays.

**Attacked.** With a reader that is cut off, and one that is killed. Both hold. The fix brought [a lapse over a log that nobody has read](two-stalls-lapse-over-a-log-that-nobody-read.md), and a new way for [`make` to miss an edit](make-misses-an-edit-behind-a-redated-output.md).
