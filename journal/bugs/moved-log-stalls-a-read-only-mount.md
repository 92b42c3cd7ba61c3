# A moved log stalls a read-only mount

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** A mount with read-only keys was the only one, and `tarn move-log` succeeded. Each call on that mount then waited for 40 s and gave `EIO`, while its log kept saying that it was waiting for the steward.

**Cause.** Such a mount is not in the head, so the command cannot refuse. The mount refuses a head that names another log (`store/src/fast_log.rs`), and keeps trying as in an outage.

**Fix.** While the head that was last read names another log, or shows the volume destroyed or replaced, a call that would wait for a steward fails at once, and the log says to mount again. Following the log was rejected: a store's log never changes, which is what keeps a deposed writer away from a log that lacks its seal.

**Test.** `moved-log-stalls-a-read-only-mount`. A mount that starts afterwards works.
