# A log that was lost between parts left a later fsync without an earlier one

**Found by** a tester who attacked [the bound on the lanes](../attacks/lanes-backlog.md).

**How it showed.** A fast log was lost half-way through the checkpoint after a crash. The volume then had files that one mount had saved later, without those that another had saved before.

**Cause.** A part of a recovered tail [is no moment](point-made-after-a-crash-has-a-later-fsync-without-an-earlier-one.md), and the index was all that was left.

**Fix.** With a fast log, a recovered tail is checkpointed whole (`steward/chores/checkpointing.rs`).

**Cost.** On such a volume, a change of steward still throws away the checkpoint that follows the last one.

**Test.** The case of this name, which is a long one.
