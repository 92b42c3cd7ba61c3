# A writer's fsync skips a stalled mount's writes

**Found by** the author of [the register of unsaved writes](../register-of-unsaved-writes.md#what-is-left).

**How it showed.** An fsync on a mount that had written to the file succeeded, while a stalled mount's earlier writes stayed uncommitted.

**Cause.** Such an fsync does not wait for a suspended mount, since a file's other writers are promised that they can go on.

**Test.** `writers-fsync-skips-a-stalled-mounts-writes`.

**Since fixed** by [the marks](../marks-of-unsaved-writes.md).
