# A pod whose mount had died could not be deleted

**Found by** the test under a kubelet.

**How it showed.** Unpublishing failed again and again. In another run the driver's own pod could not be deleted.

**Cause.** The driver removed each pod's cache, which the daemon had made as the machine's root. In that test the driver is root only in a user namespace. The second failure was not traced, since it did not come again.

**Fix.** The agent removes such a cache with its record of the mount.

**Cost.** None.

**Test.** `scripts/test-kubernetes.sh`, which then passed seven times in a row.
