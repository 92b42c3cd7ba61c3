# A steward whose connections are reset holds up the rest

**Found by** a tester of the promises, with the profile `wires` of [the promise check](../promise-checks.md).

**How it showed.** For 10 s, one in fifty of the steward's packets reset its connection. Healthy mounts' calls took up to 17 s, where 2.5 s are promised, and one mount lapsed over a lock.
In the case one packet in ten does so, for 20 s, and appends on healthy mounts take 22 to 31 s. With the same steward cut off altogether they take 1.2 s.

**Cause.** The mounts keep joining again, so the steward has its quorum and goes on renewing the head, and nobody replaces it. It blames each mount that is late with a join or a lease, and suspends them in turn.
One mount in the run resumed 15.2 s after it had asked to, and 13 s after the fault. It had probably missed both its welcome and the reset, and so [waited out `WELCOME_DEADLINE`](lost-welcome-holds-a-mount-up.md).

**Fix.** Such a steward is [unfit](../fitness.md), and hands over.

**Test.** `resetting-steward-holds-up-the-rest`.
