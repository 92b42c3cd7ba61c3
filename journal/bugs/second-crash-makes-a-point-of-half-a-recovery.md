# A second crash made a point of half a recovery

**Found by** a tester who attacked [the bound on the lanes](../lanes-backlog.md).

**How it showed.** A steward died between the parts of its first checkpoint, and its successor kept that index as a point.

**Cause.** Only the first steward's memory said that it was no moment.

**Fix.** The head says so, by leaving it [undated](../one-moment.md#the-steward).

**Test.** The case of this name.
