# A stalled mount lapses over the part of its locks that it has given up

**Found by** a tester of the core.

**How it showed.** A mount made its exclusive `flock` shared, and was paused for 2 s. Another took a shared lock, and the first lapsed, though it had no unsaved change.
So it did after unlocking one record, if it kept another and the second mount took the first.

**Cause.** The change of locks does not wait for the store, so the other mount finds the old lock, and removes all of that writer's locks on the file (`add_requested` in `fs/src/locks/table.rs`).
A redo [excuses that](released-lock-lapses-stalled-mount.md) only if the mount has no lock left there. Otherwise it confirms the locks as they were before the lost changes.

**Test.** `partly-released-lock-lapses-stalled-mount`. It holds if the change of locks has been stored.
