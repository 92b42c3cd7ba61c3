# A rename waited beyond its deadline behind a program that kept swapping directories (open)

**Found by** a tester of the promises, in a run of `fast-log`.

**How it showed.** In an outage of 50 s, two renames took 48 s. One program on that mount was exchanging two directories again and again.

**Cause.** A swap holds the kernel's rename lock while it [waits for the store](make-misses-old-times-put-in-place.md). Those that are queued behind it [share its deadline](swaps-of-links-outwait-deadline.md),
but only if they get the lock next. If the swapping thread is back before they are scheduled, it takes the lock again, with a fresh 40 s.

**Test.** `repeated-swap-overtakes-a-queued-rename`, which is expected to fail. It holds with one swap, or if the queued caller's processor is idle.
