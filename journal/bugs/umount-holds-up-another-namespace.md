# One sandbox's `tarn umount` held up the commands of another

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** Two mount namespaces shared `/run`, and each had its own volume on the same path. While `tarn umount` waited for the one's busy mount, `tarn mount` in the other took 2.2 s. With the first command stopped, the other's `tarn umount` failed after 20 s. It is a regression of [the lock](rival-umounts-remove-the-mount-beneath.md), and shows every time.

**Cause.** `byte_for` depends on the path alone, and the lock is kept while the command sleeps between its tries.

**Fix.** The lock's byte depends on the mount namespace too, and the lock is free between tries.

**Cost.** Commands in two namespaces whose mounts propagate to each other no longer share a lock. Root's unmounts [spare the mount beneath](plain-umount-race-removes-the-mount-beneath.md) without one.

**Test.** `umount-holds-up-another-namespace`.

**Attacked.** The case fails on 36ff6e0c and holds at eea4a4d9. Commands in a shared and in a private copy of the daemon's namespace still remove its mount.
