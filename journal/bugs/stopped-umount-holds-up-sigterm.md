# A stopped `tarn umount` kept the daemon from obeying SIGTERM for 40 s

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** `tarn umount` was stopped while it waited for a busy mount. The daemon then took 42 s to end after SIGTERM, where 0c457dc2 takes 0.6 s, as this build does if the command is not stopped. Killed after 10 s, it lost what had been written to an open file. It is a regression of [the lock](rival-umounts-remove-the-mount-beneath.md), and shows every time.

**Cause.** `unmount_when_idle` keeps the lock through its 2 s of sleeps. The daemon waits 20 s for it in `Serving::until`, and 20 s more in `Attachment::drop`, before it commits anything.

**Fix.** The command holds the lock for each try, and not between them. A stopping daemon waits for the lock once, for a second, and then goes without.

**Cost.** If the daemon or a rival removes a busy mount between two tries, the command fails, and says that the volume is no longer there.

**Test.** `stopped-umount-holds-up-sigterm`.

**Attacked.** The case fails on 36ff6e0c and holds at eea4a4d9. With the lock free between tries, a stopped command [can remove a later mount](resumed-umount-removes-a-later-mount.md), as it could before there was a lock.
