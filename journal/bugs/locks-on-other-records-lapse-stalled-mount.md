# Locks on other records lapse a stalled mount

**Found by** a tester of the core.

**How it showed.** A mount locked one byte of a file, and was paused for 2 s. Another locked and unlocked 40 other bytes, on both sides of it. The first lapsed.

**Cause.** More than 32 [traces](shared-lock-lapses-stalled-mount.md) are merged into one span for each kind (`merge` in `mount/lock_traces.rs`), which covers bytes that nobody locked. The redo of an unstored lock takes that for a conflict.

**Test.** `locks-on-other-records-lapse-stalled-mount`. It holds with 20 records.
