# A point made after a crash had a later fsync without an earlier one

**Found by** a tester who attacked [the bound on the lanes](../lanes-backlog.md).

**How it showed.** After a crash with 50 MiB in the lanes, a point had files that one mount had saved later, without those that another had saved seconds before.

**Cause.** We had taken a part of a checkpoint for one that might have begun earlier. But a recovery orders the tail by Lamport stamp, and selective mounts do not hear each other's. Each part made a point.

**Fix.** An index that has only some of a recovered tail is not kept as a point (`steward/chores.rs`). A fork already waits for every segment that it has listed.

**Since then** [the head says so](second-crash-makes-a-point-of-half-a-recovery.md), since a successor kept such an index.

**Test.** The case of this name.
