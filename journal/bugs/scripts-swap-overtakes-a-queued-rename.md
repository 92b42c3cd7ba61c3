# A rename waited beyond its deadline behind a script that kept swapping directories

**Found by** a tester of the fix for [`repeated-swap-overtakes-a-queued-rename`](repeated-swap-overtakes-a-queued-rename.md).

**How it showed.** In that scene, with each swap made by a new process or thread, the queued rename waited for 49 s, until the outage ended. With one swap it held. It is the same on 0c457dc2.

**Cause.** Only the thread whose time has run out gives way (`waiters_ahead_of` in `requests/queues.rs`). Any other can take the rename lock before the woken waiter has run, with a fresh deadline.

**Test.** `scripts-swap-overtakes-a-queued-rename`, which is expected to fail.
