# A woken mount backed off until its call failed

**Found by** the simulator, with seed 83200887 and `--sleepy`.

**How it showed.** The store rejected nine writes in ten. A `stat` woke a dormant mount, which tried the head nine times in 40 s, and the call gave `EIO`.

**Cause.** A mount wakes as a newcomer, and newcomers back off for up to 6 s so that working mounts can finish. But a mount that is starting has two minutes, and a call has 40 s.

**Fix.** After 5 s, a woken mount's requests for the head rank as a working mount's (`mount/supervisor.rs`).

**Cost.** Many mounts that wake at once press harder on a throttling store.

**Test.** `a_mount_wakes_in_time_though_the_store_rejects_nine_writes_in_ten`.
