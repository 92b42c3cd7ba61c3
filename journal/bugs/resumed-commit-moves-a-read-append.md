# A redone commit moved an append that had been read meanwhile

**Found by** a tester of the core.

**How it showed.** A mount's close put another's record behind its own earlier write, and the mount was paused before that was stored. The record was then read at its old offset. The close succeeded after the stall, and the record had moved.

**Cause.** `Merge::of` asked whether the appends have been shown only when the commit was first made. A read changes no key, so the redo's premises hold, and it used `Use::Read` only for dates (`mount/redo/meanwhile.rs`).

**Fix.** A commit that moves appends, and does not truncate, says that it relies on the file being unread (`Transaction::rely_on_unread`). To its redo, a read in the meantime is a conflict.

**Cost.** That mount lapses, and its close fails. So it does if the file was only opened for reading, or if the steward has changed, since reads are then unknown.

**Test.** `resumed-commit-moves-a-read-append`. With no stall, the read shows the record in its final place.

**Attacked.** With a reader on a third mount, on a read-only one and on one that leaves, with a descriptor that was already open, with `sendfile`, and with the steward as the writer. All hold, and with no reader, or only a `stat`, nothing lapses. The bug remains [if the reader's mount stalls or dies](resumed-commit-moves-an-append-whose-reader-stalled.md).
