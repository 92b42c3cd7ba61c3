# `flock -n` was refused after the holder had ended

**Found by** the first hunt, at ae38934.

**How it showed.** A job held a `flock` on one mount. Another mount waited for that job to end, tried for the lock at once, and got `EAGAIN`.

**Cause.** The kernel ends a `flock` or an open-file-description lock with a RELEASE, which nobody waits for. The other mount had the lease on the locks,
and answered while the holder's mount had yet to read that request, or was asking for the lease.

**Fix.** Before a lock is refused, or `F_GETLK` names a holder, the holder's mount is asked to finish its releases (`coordination/src/mount/lock_releases.rs`). It waits until
the kernel's queue has been empty, every RELEASE that was read has begun (`fuse/src/requests/intake.rs`), and those of that file have ended. A mount asks itself in the same way.

**Cost.** Four new messages, in version 13 of the protocol. A refusal takes two more round trips to the steward, and some milliseconds if the holder's mount is busy.
A call that must not block cannot wait for a stalled holder, so if that is another mount, after one second it is refused as before. Granted and blocking locks cost the same.

**Test.** `lock-held-after-its-process-has-ended`.

**Attacked.** Two mounts that tried each other's locks were refused within 5 ms, and six processes that raced for `flock` and open-file-description locks within 20 ms, with never two holders. `F_GETLK` took 1 s while the holder was stalled. Nothing broke.
