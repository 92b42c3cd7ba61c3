# Calls failed early that would have outlasted the trouble

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 35347606.

**How it showed.** In an outage of 50 s, a script's first `mkdir` failed after 40 s, and its other 29 at once. So did the calls of two loops on one mount.
And a program that had long been waiting for a lock got `EIO` from a brief stall of the steward, if its mount's writes had been refused a little earlier.

**Cause.** Both calls were taken to be [out of time](calls-wait-beyond-40-s.md). A request that followed another thread's failure shared its deadline, and its own failure then passed that on without end.
And the time spent waiting for a lock counted towards the call's 40 s.

**Fix.** A call that may have been queued is no older than its thread, or than that thread's last such failure (`fuse/src/requests/queues.rs`). A thread's second LOOKUP counts as
the kernel's retry only if it is for the same name. A wait for a lock starts its call's deadline again.

**What is left.** The first call of an old thread still fails at once if it happens to come within half a second of such a failure.

**Cost.** One look in `/proc` for each request that follows a failure, and a hash of each name that is looked up.

**Test.** `one-timeout-fails-all-later-calls` and `long-wait-for-a-lock-fails-at-a-stall`.

**Attacked.** In an outage of 70 s, six `mkdir`s began 6 s apart in one directory, one thread kept opening the same name, and another mixed its calls. Each failure came after its own 40 s, and every other call succeeded.
