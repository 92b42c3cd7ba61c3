# After a long cut, a reader's fsync failed for good over a change that was stored

**Found by** a tester of the core.

**How it showed.** A mount with no write lease had a directory open, and was cut off for 37 s just after it had seen a new name there. That was stored, and its maker removed it and unmounted. The first mount came back and could write,
but every fsync through that descriptor gave `EIO`, and its log said that a change was lost.

**Cause.** The steward told [how far a departed writer's batches went](departed-maker-fails-a-commit.md) only to a mount that resumes (`welcome` in `steward/admission.rs`). One that came back as a new writer kept its doubts, and took them for losses.

**Fix.** It tells every mount that starts its view afresh.

**Cost.** Up to 8 KB more in a newcomer's welcome, and in its later joins.

**Test.** `long-cut-fails-a-readers-fsync-for-good`. It holds with a cut of 20 s.

**Attacked.** By reading alone, besides its case. The longer list also goes into a newcomer's testimony, where it is true of the departed writers too. Nothing was found.
