# A second `tarn umount` removed the filesystem beneath the volume (open)

**Found by** a tester of the operator's tools.

**How it showed.** A volume was mounted over a tmpfs, and two `tarn umount` ran at once. Both succeeded, and the tmpfs had gone, with its files.

**Cause.** `MountEntry::unmount` goes by path, and `unmount_when_idle` repeats it for up to 2 s without checking that the mount there is still the one that it found.
`prepare` and the removal of a dead mount go by path too, and with force.

**Test.** `rival-umounts-remove-the-mount-beneath`, which is expected to fail.
