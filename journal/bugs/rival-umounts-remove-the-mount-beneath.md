# A second `tarn umount` removed the filesystem beneath the volume

**Found by** a tester of the operator's tools.

**How it showed.** A volume was mounted over a tmpfs, and two `tarn umount` ran at once. Both succeeded, and the tmpfs had gone, with its files.

**Cause.** `MountEntry::unmount` goes by path, and `unmount_when_idle` repeats it for up to 2 s without checking that the mount there is still the one that it found.
`prepare` and the removal of a dead mount go by path too, and with force.

**Fix.** Whoever mounts or unmounts holds a lock for that directory from looking to acting (`fuse/src/mount_lock.rs`). That includes clearing a dead mount, and a daemon that is stopping. The lock is a byte of a file that only its user can open, so no stranger can hold it.
Each try at a busy mount also checks that the mount is still there. And a path is resolved until two readings agree, since that of a mount which has just been detached reads as `/`.

**Cost.** An empty file, `/run/tarn.lock` or `/run/user/UID/tarn.lock`. A command fails if a paused rival holds the lock for 20 s. The kernel unmounts only by path, so a short race is left with whoever does not share the lock, such as `umount` itself.

**Test.** `rival-umounts-remove-the-mount-beneath`, and `rivals-clear-one-dead-mount`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c, even with a read-only `/run` around a writable `/run/tarn`. The lock brought two regressions: a stopped command [holds up SIGTERM](stopped-umount-holds-up-sigterm.md), and [other mount namespaces](umount-holds-up-another-namespace.md). The race with `umount` [is real](plain-umount-race-removes-the-mount-beneath.md).
Where everybody may write `/run`, a user who makes `tarn.lock` first can fail root's `tarn mount`, or hang it with a FIFO, since nothing checks the file's owner. Such a user could already stop mounts by making `/run/tarn`. This build and the last two releases unmount each other's mounts.
