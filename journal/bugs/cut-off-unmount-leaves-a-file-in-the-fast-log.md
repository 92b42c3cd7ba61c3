# A cut-off unmount left a synced file in the fast log

**Found by** a tester of the last fixes.

**How it showed.** A mount that could not reach the steward synced a file, and `tarn umount` succeeded 30 s later. The fast log was then lost with the steward, and the synced bytes were gone.

**Cause.** The mount waited for a checkpoint until it was suspended, and gave up its id. `leave` took any end of its writer for a goodbye.

**Fix.** A mount remembers each id that it has given up without a goodbye, also before the unmount. `leave` succeeds only once the head shows that each such lane has ended, and that the index holds it and its last durable batch (`coordination/src/mount/fast_log.rs`).

**Cost.** With a fast log, such an unmount reads the head until its 60 s are up, and then fails. At first it gave up after 10 s, and so failed in one seed of 2,200, in which the only other mount had no store for 28 s. The last mount of a volume reads it once more.

**Test.** `cut-off-unmount-leaves-a-file-in-the-fast-log`.
