# `tarn umount` could not remove a polled mount on a machine with many changing mounts (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** With 2,000 other mounts, some coming and going, and a program that called `stat` on the volume's root in a loop, the command said that the mount was in use. With one `stat` a millisecond it took 3 to 7 s. 36ff6e0c succeeded in both, in about a second or less, so this is a regression.

**Cause.** If the table of mounts has changed, `MountEntry::expire` reads all of it [between its two calls](plain-umount-race-removes-the-mount-beneath.md), and any use of the mount in those milliseconds clears the mark. Before, the mount had to be idle only for an instant.

**Test.** `umount-of-a-polled-mount-among-many-fails`, which is expected to fail.
