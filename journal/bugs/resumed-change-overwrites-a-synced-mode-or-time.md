# A redo silently replaces a mode or a time that another mount has synced

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-xattr-overwrites-a-synced-one.md).

**How it showed.** A mount made a file's mode 666 just after another's change to it, and was cut off. The other set the mode to 600, which the store still had, and synced. The first came back without lapsing, and the mode was 666. A `touch -m` was overwritten likewise.

**Cause.** `may_be_redated` (`mount/redo/replay.rs`) still has the redo ignore the times of an inode for which it dropped a carried batch. Nothing else shows those two changes.

**Test.** `resumed-change-overwrites-a-synced-mode-or-time`. Without the other mount's earlier change, the stalled mount lapses and the synced values stay.
