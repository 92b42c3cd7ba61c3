# Starting a fast log gave up on a throttling store

**How it showed.** While the log's store throttled for 8 s, `tarn create --log` and `tarn move-log --to` failed.

**Cause.** Their first request to the log had the patience of 4 s that is meant for a wrong address, even though the store was answering.

**Fix.** If the log has answered at all in that time, the command goes on with its usual patience, as it does for a log that exists already.

**Cost.** None. A wrong address is reported as soon as before.

**Test.** `throttled-log-fails-a-create`.
