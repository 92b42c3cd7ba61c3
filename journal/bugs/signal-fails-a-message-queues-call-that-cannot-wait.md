# A signal failed a message queue's call that cannot wait

**Found by** a tester of the fixes to runs.

**How it showed.** Under a timer, `msgsnd` with `IPC_NOWAIT` and `mq_send` on a non-blocking queue gave `EINTR`, and so did their readers.

**Cause.** d46eaf53 had the keeper supervise these calls, but the preloaded library did not repeat them.

**Fix.** It now stands in for `msgsnd`, `msgrcv`, `semtimedop`, and the calls that open, unlink, send to and receive from a POSIX queue.

**Cost.** None is known. A program that does not load the library still gets `EINTR`.

**Test.** `signal-fails-a-message-queues-call-that-cannot-wait`.
