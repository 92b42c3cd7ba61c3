# A `tarn umount` that was stopped and resumed removed a later mount (open)

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** The command was stopped while it waited for a busy mount. SIGTERM ended that mount, and the volume was mounted there again. When it went on, the command removed the new mount, and succeeded without waiting for that daemon. 0c457dc2 does so too.

**Cause.** The lock is [free between tries](stopped-umount-holds-up-sigterm.md), and a `MountEntry` is only a directory, URL, owner and device number. The next mount usually gets the same number. Each try could check that the watched daemon has not exited.

**Test.** `resumed-umount-removes-a-later-mount`, which is expected to fail.
