# A `tarn umount` that was stopped and resumed removed a later mount

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** The command was stopped while it waited for a busy mount. SIGTERM ended that mount, and the volume was mounted there again. When it went on, the command removed the new mount, and succeeded without waiting for that daemon. 0c457dc2 does so too.

**Cause.** The lock is [free between tries](stopped-umount-holds-up-sigterm.md), and a `MountEntry` is only a directory, URL, owner and device number. The next mount usually gets the same number.

**Fix.** Each time it has taken the lock again, `unmount_when_idle` checks that the mount has the id that it had at first (`STATX_MNT_ID_UNIQUE`). Watching for the daemon's exit would miss one that has left its directory and is still saving.

**Cost.** One `statx` for each try. The bug remains before Linux 6.8, which reuses ids, and where the kernel refuses that `statx`, as it does on another user's mount without `allow_other`.

**Test.** `resumed-umount-removes-a-later-mount`.

**Attacked.** The case fails on 3f2acc65. The new check did not mistake a mount that stayed busy for another.
