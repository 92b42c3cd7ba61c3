# In an outage, a call failed at once because another's time had just run out

**Found by** a developer who was working on related bugs, and first recorded in d37c70c5.

**How it showed.** A `stat` began as another thread's `stat` timed out, and failed after 0.1 s, though the store was back 3 s later.

**Cause.** A request that may have been queued in the kernel behind one that has just failed [shares its deadline](calls-wait-beyond-40-s.md). Every request for a directory's attributes was taken for one.

**Fix.** A call with a path asks for a directory's attributes before it waits for any lock. So a thread that asks for some, and has sent nothing since before the outage, cannot have been queued, and has its own 40 s
(`fuse/src/requests/queues.rs`). That holds until the outage's 80th second, so that a queue which is older than it seems does not give each of its calls 40 s in turn.

**Cost.** 16 KB, and one store to memory for each request. A call that has been queued since over 5 s before the first request that failed can wait for 40 s more.

**What is left.** A call on a descriptor, such as `fsync` (`fuse_fsync` in `fs/fuse/file.c`), takes the file's lock before it sends anything, and no request says when its call began. So one that has waited for 5 s looks like one that has waited for 40.
Only watching every thread on the machine throughout an outage would tell them apart, and a worker has hundreds of mounts. Such a call fails early, and a thread that was at work as the outage began can too.

`timeout-fails-a-call-queued-behind-it` [is still an open bug](../verdicts.md), since a daemon that watched its callers throughout an outage could tell when each began.

**Test.** `timeout-fails-a-call-that-has-just-begun`. `timeout-fails-a-call-queued-behind-it` is expected to fail.

**Attacked.** With a `stat`, a listing, a read, a `readlink` and a `mkdir` in subdirectories, all begun as another call timed out. Each waited for the last 10 s of the outage, and succeeded.
