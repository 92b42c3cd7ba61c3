# After a long cut, a reader's fsync fails for good over a change that was stored

**Found by** a tester of the core.

**How it showed.** A mount with no write lease had a directory open, and was cut off for 37 s just after it had seen a new name there. That was stored, and its maker removed it and unmounted. The first mount came back and could write,
but every fsync through that descriptor gave `EIO`, and its log said that a change was lost.

**Cause.** The steward tells [how far a departed writer's batches went](departed-maker-fails-a-commit.md) only to a mount that resumes (`welcome` in `steward/admission.rs`). One that comes back as a new writer keeps its doubts, and takes them for losses.

**Test.** `long-cut-fails-a-readers-fsync-for-good`. It holds with a cut of 20 s.
