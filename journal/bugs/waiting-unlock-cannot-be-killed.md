# A program whose unlock waited out an outage could not be killed

**Found by** a developer who was working on related bugs, and first recorded in cf934b27.

**How it showed.** It was still there 90 s after `SIGKILL`.

**Cause.** [An explicit unlock has no deadline](failed-unlock-frees-a-lock-in-use.md), and no signal frees a thread whose request the daemon has read.

**Fix.** Once its 40 s are up, the call fails if `/proc` shows that its thread is being killed. That program cannot go on to rely on the lock. The unlock goes on without it, as that of a `close` does.

**Cost.** Four looks at `/proc` a second for each such unlock. The program's last `close` can take 40 s of its own. A daemon that cannot see its callers still waits.

**What is left.** The unlock of a program that lives on still waits. `unlock-outwaits-deadline` demands that an unlock with unsaved writes ends in an outage, and `unlock-goes-on-after-outage` that the same one does not.
Success would say that the next holder finds those writes, which may yet be lost, and failure leaves SQLite believing in a lock that is about to go. So the second case wins, since it protects data.
An unlock with nothing to store could succeed early, but other mounts would find the lock held for a moment after the outage, although its unlock had returned. We have not traded a wait for that wrong answer.

That is a choice and not a proof, so the case [is still an open bug](../verdicts.md).

**Test.** `waiting-unlock-cannot-be-killed`. `unlock-outwaits-deadline` is expected to fail.

**Attacked.** With `flock` and POSIX locks, with and without a child that shares the descriptor, and a waiter on another mount. The store was down, or refused only large PUTs, for 90 to 130 s.
No waiter got the lock before the killed program's bytes were stored, and each read them all. The programs ended about 80 s after `SIGKILL`, but those with a POSIX lock took 118 s when only large PUTs were refused.
