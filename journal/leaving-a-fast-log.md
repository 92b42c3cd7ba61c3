# What may a process leave behind in a fast log?

**Nothing of its own.** A mount that is unmounted or upgraded first has its batches and its lane checkpointed.

## The problem

A fast log may lose ten seconds, and only together with the mounts. But an unmount or an upgrade took what was in the log for saved.
If the log had just been lost, that process had the only copy. And each steward counted the ten seconds afresh, so twelve terms of 5 s made no checkpoint at all.

## The design

- A mount asks its steward for a checkpoint, and waits until the index holds its last batch and slot (`coordination/src/mount/fast_log.rs`). A steward of the last release passes over that message, and checkpoints within its ten seconds.
- A steward checkpoints at the start of its term, and before it hands over.
- If no mount accepts a nomination, the steward names one all the same. Recovery reads the log only for a mount that does not join, so reads go on and the last mount closes the volume.
- An unmount that cannot say goodbye fails, unless the head soon shows that its lane has been sealed and checkpointed.

## What else was tried or weighed

| Option | Outcome |
| --- | --- |
| Check that the log is there, and then leave | Not built. The log can go a moment later, with no mount having crashed. |
| Record the tail's age in the head | Not built. It needs clocks that agree, and a new level. |
| Hand over first, and have the successor checkpoint | Built first. In 4 of 2,500 seeds an unmount took over 9.9 s. Mounts that were all leaving passed the office round every 0.2 s, and each handover threw away the checkpoint that they were waiting for. |

## Changed tests

`umount-cannot-reread-the-head` and `stranded-chunk-stays-in-the-fast-log` need a chunk that only the log has. They unmounted its writer, which now strands nothing, so they kill it. Their damaged reads and their assertions are the same.

## What is left

If the steward *crashes* while the log is down, its lane cannot be sealed, and reads wait for the log. Nobody can know what that lane holds.
