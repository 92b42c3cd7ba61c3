# Starting a fast log gave up on a throttling store

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 2f2adc3d.

**How it showed.** While the log's store throttled for 8 s, `tarn create --log` and `tarn move-log --to` failed.

**Cause.** Their first request to the log had the patience of 4 s that is meant for a wrong address, even though the store was answering.

**Fix.** If the log has answered at all in that time, the command goes on with its usual patience, as it does for a log that exists already.

**Cost.** A wrong address is reported as soon as before, unless a server there answers with errors that may pass.

**Test.** `throttled-log-fails-a-create`.

**Attacked.** It held for 20 s of throttling, and when only PUTs were throttled. An address that refuses, is silent or hangs up was reported in 4 s.
One that answers everything with 502 now takes 37 s.
