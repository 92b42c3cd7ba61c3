# `tarn umount` removed the filesystem beneath a volume that `umount` had just removed

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** A volume was mounted over a tmpfs, on a machine with 2,000 other mounts. While `tarn umount` waited for it to be idle, a plain lazy unmount removed it. The command then removed the tmpfs, with its files, and succeeded. It showed in 4 runs of 4, of up to 12 tries each, and on 0c457dc2 too. It does not without the rival.

**Cause.** The command finds its mount in the table of mounts, and then unmounts by path. `umount` does not share [its lock](rival-umounts-remove-the-mount-beneath.md). The race lasts as long as reading and parsing the rest of that table, so a `statx` of the mount's id just before the call would shorten it, though not end it.

**Fix.** A lazy or forced unmount names the mount by a descriptor, whose device it has checked. That would keep an idle mount busy, so that one is removed with `MNT_EXPIRE`, of which a first call only marks a mount, and a second removes it.
Each call follows a check that the volume is still there, so the mount beneath gets at most one (`MountEntry::expire`).

**Cost.** Any use of the mount in the microseconds between the two calls counts as busy, and the command tries again. So does [a change to the table of mounts](umount-of-a-polled-mount-among-many-fails.md).
Without root, `fusermount3` still goes by path, but removes only that user's FUSE mounts. A mount that somebody puts on top at that instant can still be the one that a lazy unmount removes.

**Test.** `plain-umount-race-removes-the-mount-beneath`. `umount-of-a-polled-mount` keeps that cost in bounds.

**Attacked.** The case fails on 36ff6e0c and holds at eea4a4d9. The mount beneath also outlasted 51 races of eight commands that had no lock. Shared and propagated mounts, a bind mount on top, a submount, dead and paused daemons, SIGTERM,
and a watched mount beside a busy writer all behave as before. Unmounts through `fusermount3` were not tried. The cost is a regression [among thousands of changing mounts](umount-of-a-polled-mount-among-many-fails.md).
