# Stalled writes took every thread that can wait for an open file's lock

**Found by** a developer who was working on related bugs, and first recorded in cc48e41e.

**How it showed.** Under a daemon in a container, nine user ids kept 64 writes stalled each. Another user's `stat` of an open file gave `ESTALE`, if this mount had set its attributes and another had changed them since.

**Cause.** The proof that the kernel has taken the reply to a SETATTR was a call that takes the file's lock, and a thread that waits for a stalled write [cannot be called back](stalled-callers-take-the-threads.md).
A reply's change time has since become proof enough for most (`kernel_cache/stamps.rs`), but not for a truncation.

**Fix.** A call that has had no thread for 250 ms is only *attempted*: a process that shares the daemon's memory makes it, and has itself killed after 100 ms (`own_calls/attempt.rs`). A lock that is free is taken at once,
and one that is not keeps no thread. Attempts on one inode come at doubling intervals, so a newcomer does not queue behind old ones. This covers files that are not open and directories too.

**Cost.** While the threads are all taken, such a call takes 250 ms more, and the daemon has up to 512 more threads and as many short-lived children. At other times none.

**What is left.** It needs a kernel whose `chown_common` (`fs/open.c`) waits with `inode_lock_killable`. On 6.6 an attempt stays until the lock is free, so there the attack only needs twice as many stalled writes.

**Test.** `stalled-writes-of-many-ids-fail-calls-on-truncated-files` and `stalled-writes-of-many-ids-fail-calls-on-open-files`.
`stat-waits-for-its-own-turn` is for a request that still had the inode's turn from such a wait, when it needed that turn again.

**Attacked.** Twelve user ids kept 768 writes stalled. No more than 50 children lived at once, none had `/dev/fuse` open, and none was left afterwards. Children that were sent `SIGTERM`, `SIGSTOP` or `SIGKILL`
did the mount no harm, and all 30 died with a killed daemon. With `clone` failing, or with no timer to be had, the daemon went on serving. Neither a seccomp filter nor Linux 6.6 was tried.
