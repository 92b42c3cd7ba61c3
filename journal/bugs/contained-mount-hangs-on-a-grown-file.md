# A fault hung for ever after a cut, if its file had grown

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 431e07f4.

**How it showed.** On a mount whose `/proc` was that of another pid namespace, a fault that had waited out a cut never ended.

**Cause.** Its READ [raises the size](waiting-fallocate-hides-new-size.md) with a notification, which then waits for the page that the READ holds. The daemon goes on once it sees
that thread asleep, but looked for it under an id that this `/proc` did not use.

**Fix.** The thread gives its own place in `/proc`, which `/proc/thread-self` shows in any namespace.

**Cost.** None.

**Test.** `contained-mount-hangs-on-a-grown-file`.

**Attacked.** With a pause in place of the cut, so that the sentinel took the page. The fault ended with the new bytes.
