# `tarn umount` removed the filesystem beneath a volume that `umount` had just removed (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** A volume was mounted over a tmpfs, on a machine with 2,000 other mounts. While `tarn umount` waited for it to be idle, a plain lazy unmount removed it. The command then removed the tmpfs, with its files, and succeeded. It showed in 4 runs of 4, of up to 12 tries each, and on 0c457dc2 too. It does not without the rival.

**Cause.** The command finds its mount in the table of mounts, and then unmounts by path. `umount` does not share [its lock](rival-umounts-remove-the-mount-beneath.md). The race lasts as long as reading and parsing the rest of that table, so a `statx` of the mount's id just before the call would shorten it, though not end it.

**Test.** `plain-umount-race-removes-the-mount-beneath`, which is expected to fail.
