# A redo silently replaced an extended attribute that another mount has synced

**Found by** a tester of the core.

**How it showed.** A mount set an extended attribute with `XATTR_CREATE` just after another mount had touched the file, and was cut off for 2 s. The other then created the same attribute, and synced the file. The first came back
without lapsing, and its value replaced the synced one.

**Cause.** An extended attribute has no premise of its own, and is guarded only by the file's change time. But `may_be_redated` (`mount/redo/replay.rs`) has the redo ignore the times of any inode for which it dropped a carried batch,
even one that was stored and never redone.

**Fix.** Each extended attribute that a change writes has a premise of its own (`Redo::log`), so the stalled mount lapses, as for any conflict.

**Cost.** The old value stays in memory until the change is stored.

**Test.** `resumed-xattr-overwrites-a-synced-one`. Without the other mount's earlier change, the stalled mount lapses and the synced value stays.

**Attacked.** Its cause remained for the other changes that only a time shows: [a synced time or mode was still overwritten](resumed-change-overwrites-a-synced-mode-or-time.md).
