# Stalled writes of many ids let a close cut another user's write short

**Found by** the developer who fixed [a related bug](stalled-callers-take-the-threads.md).

**How it showed.** Under a daemon that may not trace, six ids kept 100 writes stalled each. Another user's `writev` of 4 MiB waited for a page, while a duplicate was closed. It returned 3 MiB.

**Cause.** With no thread left to take the file's lock, the close waited for a lull, and took a second of silence for one.

**Fix.** The lock is now [attempted](stalled-writes-of-many-ids-fail-calls-on-open-files.md) too, at doubling intervals (`OwnCalls::lock`). An attempt that has got it cannot be killed until its SETATTR is answered, so it can lend the lock as a thread does.
A lull is trusted only while the threads for attempts are all taken as well.

**Cost.** While the threads are all taken, a close that needs the lock takes 250 ms more, and up to twice as long as the write that it waits for.

**What is left.** Attempts stay stuck on a kernel such as 6.6. And a burst of over 512 more stalled writes can fill their threads for a moment.

**Test.** `stalled-writes-of-many-ids-cut-anothers-write-short`.
