# An unmount beside a cut-off steward succeeded, and stayed listed

**Found by** a tester of the last fixes.

**How it showed.** With a fast log, a mount was unmounted while the steward could not reach the store. Both unmounts succeeded, and `tarn move-log` then said that the volume was mounted.

**Cause.** The leaving mount became the steward, and its only successor could not take over. So it left as if it had crashed, and `leave` counted that as a goodbye.

**Fix.** A goodbye from a mount's own steward is [checked against the head](cut-off-unmount-leaves-a-file-in-the-fast-log.md). The unmount fails unless another mount seals its lane within its 60 s.

**Cost.** That unmount now fails, and says that the volume needs its log until another mount or `tarn gc` has sealed it.

**Test.** `unmount-beside-a-cut-off-steward-stays-listed`.
