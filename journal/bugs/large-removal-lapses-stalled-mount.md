# A large removal lapses a stalled mount that has no conflict with it

**Found by** a tester of the core.

**How it showed.** A mount made a directory and was paused for 15 s, while another removed a tree of 101,000 names beside it. The first lapsed, and lost its directory. The steward had not changed.

**Cause.** The steward drops its whole list of the names that a suspended mount has missed at 100,000 (`MISSED_KEYS_MAX` in `missed.rs`). The redo then takes any change in the directory of a lost create for a conflict.

**Test.** `large-removal-lapses-stalled-mount`. It holds with 95,000 names.
