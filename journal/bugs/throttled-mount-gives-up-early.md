# Some mounts gave up on a throttling store

**Found by** the first hunt, at ae38934.

**How it showed.** While the store throttled for 8 s, a plain mount waited, but mounts of snapshots, read-only mounts and mounts
of names with an `@` failed.

**Cause.** Their first requests had a patience of 4 s, which is meant for a wrong address, even though the store was answering.

**Fix.** Every command's first requests are repeated for as long as the store throttles them, for up to two minutes.

**Cost.** The other commands wait that long too. A wrong address is reported as soon as before.

**Test.** `throttled-mount-gives-up-early`.

**Attacked.** Ten commands ran while the main store, and then that of the fast log, throttled for 12 s. The two that start a log [gave up](throttled-log-fails-a-create.md).
