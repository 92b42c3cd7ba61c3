# A second stall in the middle of a redo lapses a mount over a busy directory

**Found by** a tester of the core, from reading the code.

**How it showed.** A mount came back with a lost create, and its redo had to wait for a third mount. It stalled again, and then lapsed, though others had only made a different name in that directory.

**Cause.** The steward's list of removed names (`missed.rs`) ends with its welcome, and a new one begins at the next seal. Nobody has the removals in between, so the steps that are left have no list, and take
any change in their directories for a conflict. By the code, the same follows if a welcome is lost.

**Still open.** No fix has been built. Keeping one list for the whole absence would have changes that were made after the first redo conflict with removals that they had seen. It takes a list for each suspension, in the welcome and in every witness's copy.

**Test.** `stall-amid-a-redo-lapses-over-a-busy-directory`. It holds with one stall.
