# `tarn umount` could not remove a polled mount on a machine with many changing mounts

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** With 2,000 other mounts, some coming and going, and a program that called `stat` on the volume's root in a loop, the command said that the mount was in use. With one `stat` a millisecond it took 3 to 7 s. 36ff6e0c succeeded in both, in about a second or less, so this is a regression.

**Cause.** If the table of mounts has changed, `MountEntry::expire` reads all of it [between its two calls](plain-umount-race-removes-the-mount-beneath.md), and any use of the mount in those milliseconds clears the mark. Before, the mount had to be idle only for an instant.

**Fix.** The check before the first call is a `statx` of the device. If the table changes between that and the second call, the pair is begun again, and the table is not read.
That alone was not enough: even with nothing but a `poll` between them, only 2 pairs in about 900 fitted between the program's requests. So each reading of the table is followed by up to 256 pairs.

**Cost.** A few thousand cheap system calls at most for each try at a busy mount.

**Test.** `umount-of-a-polled-mount-among-many-fails`.

**Attacked.** The case fails on 3f2acc65. A mount that was busy, dead, bound onto itself, named by a link or had another inside it was treated as before, and the filesystem beneath was still spared.
One that two programs polled was removed, which failed before. Giving up on a busy mount takes 0.3 s of processor time, against 0.04 s.
