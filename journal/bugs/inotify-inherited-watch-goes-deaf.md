# A watch was not found once whoever added it had ended

**Found by** the first hunt, at ae38934.

**How it showed.** A watcher that forked into the background never heard of other mounts' changes. Nor did a watch that a short-lived
thread had added.

**Cause.** The daemon looked only at the processes of threads that had made a request, and asked which process that was up to 0.5 s later.

**Fix.** A thread's process is found while the thread still waits for its answer. Each look also reads, once, every process that has
started since the last look, and a watcher that has lost its watches causes one more look.

**Cost.** One read of `/proc/TID/status` for each calling thread in each interval between looks, and a listing of `/proc` at each look.
A mount that gets no requests and has no watches still does nothing.

**Test.** `inotify-inherited-watch-goes-deaf` and `inotify-watch-of-an-ended-thread`.

**Attacked.** A watch that was sent to an older process went deaf. That is [fixed](inotify-passed-watch-goes-deaf.md) within one user.
