# Why a mount lapsed on a slow store

**Problem.** One mount lapsed in a full storm with ten cold readers, and we had not kept its log. All that we knew
was that nobody was sealed or deposed, and that some mounts had waited for over 30 s. A run that fails now keeps its log.

**Our guess was wrong.** We suspected that renewals were starved inside the daemon, by its own prefetch or connections.
So we ran the storm with cold readers on four cores and then on one, until mounts were waiting 115 s. None lapsed in
three runs. The readers starve the *store*, which shares the machine. Slowing the store directly found one cause, and
more resumes than one core can start found another. Either fits what we knew; we cannot say which it was.

## A swap dropped the copy that won

With every request taking 2 to 14 s, exactly one mount lapsed: a steward whose first renewal took over 29 s. A swap is
resent every 0.7 s, to notice promptly that an outage has ended, and the newest of its three copies made way for the next.
On a slow store a dropped copy often lands first. Its reply is lost, the oldest is told that its condition failed, and it
then takes one or two slow reads to learn that the swap was won. A lease runs from when a swap was first sent, and must last
through the next swap too.

A read is harmless to drop. So once three writes are out, reads do the probing, and a write is replaced only when a much
later read has overtaken it (283ccdc). That adds one round trip at the end of an outage, and we took 0.1 s off the interval
to pay for it. With requests taking 2 to 12 s for 80 s, 5 mounts lapsed before and none after, in about 130 resumes each.

## A mount was born lapsed

A lease counts from when the mount asked for it. A newcomer's first counts from its join, and is granted only once the
steward has recovered every lane, which on a swamped store took over 30 s. The log said *joined*, *lapsed* and *mounted*
within 0.1 s: `tarn mount` succeeded, and gave a mount that would never write. Now a first lease with less than half of
its term left is not taken, and the mount waits for the next heartbeat's (9e5e325).

Both have a scenario in the simulator, which lapses without the fix.

## What is left

- A look at the head is given up after 1.5 s, and a claim after 5. On a store that is slower than that, newcomers wait until it
  recovers, and a mount that has lost its steward cannot find the next, and lapses. A claim that was given up can still
  land, and deposes a steward with nobody to follow it. We saw all three on one overloaded core.
- Validity lasts 3 s, so when swaps take longer, operations wait, and fail after 30 s. A fifth of the resumes above did.
- Two swaps in a row must fit in a lease, so a store that takes over 15 s lapses everybody. On the overloaded core, with both
  fixes, one run starved the store outright for 40 s and 171 mounts lapsed, though none at birth. A lighter one lapsed none, with or without them.
