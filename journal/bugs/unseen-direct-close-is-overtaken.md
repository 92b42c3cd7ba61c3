# Under a daemon in a container, other mounts overtake the close of a direct descriptor

**Found by** the author of [the fix for io_uring's direct descriptors](io-uring-direct-close-saves-nothing.md), which left it open.

**How it showed.** A program wrote and closed a file through a direct descriptor, and another mount then saw the old size.

**Cause.** Such a close sends no FLUSH, so its commit must be [announced as late](last-unmapping-commits-late.md). That is done only if the daemon sees io_uring open the file.
The requests themselves do not show whether io_uring has sent them.

**Tried, and undone.** 8cce5760 announced every writable open that cannot be inspected, and the case held. Without faults that cost about 2 ms a save, and 0.1 to 0.2 ms for another mount's call on a file that was being written.
But its tester found that it made plain `write` and `close` in containers worse under ordinary faults: [a long cut from the store failed other mounts' calls](unseen-failed-close-holds-up-other-mounts.md),
and [a listing waited 15 s for four stalled writers](unseen-stalled-writers-are-awaited-in-turn.md). Those reach every program, and the old bug only those that use direct descriptors.
It could come back once late commits no longer have those two faults.

**Fix.** Callers that the daemon cannot see may no longer write. Of one that it may not trace, `stat` still shows whether it is one of io_uring's workers. Whatever a worker opens, or changes after a close, now counts as direct.

**Why the count is short.** A call that fills one request and the start of a longer one send the same WRITE. The first must be saved before it is answered, since nothing may follow. Then the second must end there too,
or a crash would tear it.

**Writes without a worker.** A ring can make an `O_DIRECT` write on its program's own thread. If no worker had opened that file either, this looked like any `write`, and a crash lost it in 7 runs of 8.
To sync all such writes would give `dd oflag=direct` short counts. But `io_file_supports_nowait` polls the file first, for `EPOLLOUT` alone, where `poll`, `select` and `epoll` all ask for errors too.
We had never seen that, since the first POLL got `ENOSYS`. A daemon that may not trace now answers them, and counts a handle that has been polled so as a ring's.

That costs such a daemon one request for each poll of a file, and so for each call that a ring tries without a worker. A daemon that traces still declines polls. Where no poll would come, as then or with `O_NONBLOCK`,
any `O_DIRECT` write that cannot be inspected and follows a close is synced.

**Tests.** `untraced-direct-close-is-overtaken`, whose program now carries on from a short count, `untraced-direct-close-loses-an-unbuffered-write`, `untraced-unbuffered-write-is-short` and `io-uring-direct-changes-commit-late`.
