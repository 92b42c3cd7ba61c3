# A rename waited beyond its deadline behind a program that kept swapping directories

**Found by** a tester of the promises, in a run of `fast-log`.

**How it showed.** In an outage of 50 s, two renames took 48 s. One program on that mount was exchanging two directories again and again.

**Cause.** A swap holds the kernel's rename lock while it [waits for the store](make-misses-old-times-put-in-place.md). Those that are queued behind it [share its deadline](swaps-of-links-outwait-deadline.md),
but only if they get the lock next. If the swapping thread is back before they are scheduled, it takes the lock again, with a fresh 40 s.

**Fix.** A thread whose time has run out, and which may have held a directory's lock, gives way. Its next call's first GETATTR, which comes before any lock, is answered only once
every runnable thread that the mount has heard from in this outage has had a processor. The waiter that the kernel has woken is one of those.
To let the second swap skip its wait for the store would have been simpler, but `make` could then miss that swap after a stall.

**Cost.** That next call can take up to 2 s longer, and the daemon looks at those threads in `/proc` meanwhile. Nothing changes until some call has timed out.

**What is left.** A daemon that cannot see its callers has nobody to give way to (`unseen-swap-overtakes-a-queued-rename`, which is expected to fail). A waiter that gets no processor for 2 s is overtaken as before.

**Test.** `repeated-swap-overtakes-a-queued-rename`.

**Attacked.** The case fails on 0c457dc2, and holds at a92076ba. If each swap is made by a new thread or process, the rename [is still overtaken](scripts-swap-overtakes-a-queued-rename.md).
