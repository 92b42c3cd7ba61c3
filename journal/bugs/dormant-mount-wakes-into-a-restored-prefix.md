# A dormant mount wakes into a restored prefix (partly open)

**Found by** a tester of the operator's tools.

**How it showed.** An earlier copy of a volume's prefix was put back while a mount was dormant. Inode numbers were given out again, so a shell in that mount woke in another directory, and its `rm *` removed another mount's file.

**Cause.** A waking mount compared the volume's ids, its last rollback and its secret, which a copy shares.

**Fix.** A mount keeps the highest revision of the head that it has heard of. If the first head that it reads after a sleep is older, it takes the volume for another, for good, and so do its heirs.

**Cost.** None is known.

**What is left.** The built fix fails once the restored volume has had more swaps of its head than the lost one had after the copy, before the sleeper first looks (`dormant-mount-wakes-into-a-restored-prefix-that-has-caught-up`).
By the code it also fails if the sleeper's daemon is killed and restarted before that look. Epochs and writers' ids catch up likewise. A random mark for each writer in its inodes would tell the two apart, but changes the format, and was not built.

**Tests.** `dormant-mount-wakes-into-a-restored-prefix`, and the simulator's `a_mount_does_not_wake_into_an_earlier_copy_of_its_prefix`.
