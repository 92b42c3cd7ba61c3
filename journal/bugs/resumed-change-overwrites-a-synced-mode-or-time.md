# A redo silently replaced a mode or a time that another mount had synced

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](resumed-xattr-overwrites-a-synced-one.md).

**How it showed.** A mount made a file's mode 666 just after another's change to it, and was cut off. The other set the mode to 600, which the store still had, and synced. The first came back without lapsing, and the mode was 666. A `touch -m` was overwritten likewise.

**Cause.** `may_be_redated` (`mount/redo/replay.rs`) still had the redo ignore the times of an inode for which it dropped a carried batch. Nothing else shows those two changes.

**Fix.** A redo moves a change time only by whole strides of 65,537 ns, and another difference is a conflict (`mount/redo/times.rs`). That also covers a change that comes between two steps of the mount's own redo.
Ignoring the times only if the carried change was really made again would not do: a mount that has been away cannot always tell, and a `touch` can follow that too.

**Cost.** A redone time can be up to 66 µs ahead of the clock, and a change time that much more for each later lost change to the inode. Once in 65,537 such conflicts, the clock hits a stride and the change is still missed.
To rule that out, every inode would need a count of its changes, and so a new format.

**Test.** `resumed-change-overwrites-a-synced-mode-or-time`. Without the other mount's earlier change, the stalled mount lapses and the synced values stay.

**Attacked.** With sixty lost changes of one directory's times, mode and extended attributes, dated afresh after a pause, a cut and two stalls. The strides caused no false conflict, and no time went back.
