# Calls in a directory stalled for 9 s when another mount changed its mode

**Found by** the first hunt, at ae38934.

**How it showed.** One thread set a directory's times and then computed, while a second made names in it. Every call that passed through stood still, until the daemon assumed a deadlock.

**Cause.** The second thread checks its permission again while it holds the directory's lock, and that GETATTR found the new mode. It waited for proof that the first thread had taken
the reply to its SETATTR: either a light sleep, or a call of the daemon's own, which needs that very lock. A first thread that was queued for the lock again gave no proof either.

**Fix.** Nothing can block a thread before it has taken the reply to a directory's SETATTR, so any sleep is now proof. If the thread only computes, a waiting call that changes names is made
to start again after about 50 ms, once, which frees the lock (`KernelCache::restart_if_holding`).

**Cost.** None.

**What was left.** A daemon that cannot see its callers has neither means, and a `bind` or a call on a descriptor cannot be started again. That is [mended since](unproved-reply-stalls-the-locks-next-holder.md).

**Test.** `directory-chmod-deadlock`, and `directory-chmod-beside-queued-touch` for a thread that waits for the lock.

**Attacked.** `creat`, `rename`, `link`, `symlink` and `unlink` in place of `mkdir` took 0.09 s at most, against 9 s before. `bind`, which the kernel never starts again, stalled and failed as before (`bind-beside-a-directory-chmod-stalls`).
