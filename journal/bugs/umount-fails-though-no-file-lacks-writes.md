# An unmount failed though no file lacked writes

**Found by** a tester of the fixes. [A fix](umount-succeeds-after-a-loss-that-nobody-heard-of.md) had caused it.

**How it showed.** After a restart, `tarn umount` failed for a temporary file with no name, or one that another mount had since removed, rewritten or synced.

**Cause.** It went by this mount's record of losses alone.

**Fix.** It heeds what other mounts have ended, as a rename does, and looks whether each file still has a name. A `write` that has failed for the loss now counts as having told of it too, unless the daemon has been replaced since. No case covers that.

**Cost.** Such an unmount reads each of those inodes first.

**Test.** `umount-fails-though-no-file-lacks-writes`.
