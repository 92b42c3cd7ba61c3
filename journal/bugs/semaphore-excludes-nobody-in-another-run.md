# A semaphore excluded nobody in another run

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** 40 increments under one semaphore, from two runs, gave 20.

**Cause.** Each run had its own IPC namespace, so that its queues could tell no outsider of a close.

**Fix.** A run shares the machine's. Calls on semaphores and message queues pass the gate instead, as `kill` does.

**Cost.** Each such call goes through the keeper, and waits for the run's closes. Like the other supervised calls, it can give `EINTR` where the library does not repeat it.

**Test.** `semaphore-excludes-nobody-in-another-run`. `signals.rs` in the gate's tests checks that a message is held.
