# When to replace a steward, and when to seal

**Problem.** Taking over early is always safe, but it seals writers that cannot answer, and a sealed
writer with a file open gives errors until it is mounted again. One mount's trouble must not become
everybody's.

**A closed port is not proof of death.** The starting design takes over at once on a refusal. But a
firewall that rejects looks the same, and then the one mount that is cut off would depose the
steward and seal the other 24. For a running mount the haste buys little anyway, as writes must wait
out the old validity. So only a *newly starting* mount trusts a refusal, which is what lets a crashed
volume give its first byte in 0.4 s. A newcomer behind such a firewall did the same harm, so it [now trusts only its own machine](bugs/mount-behind-a-firewall-lapses-healthy-mounts.md).

**A still head is not proof either**, since an idle steward renews only every six seconds. So idle
mounts still send a heartbeat each second, and a steward that misses one renews briskly. A listed
mount can then trust two seconds of stillness; a stranger must wait eight.

**A steward that hears few peers stands aside** for 3.5 s before sealing them. As first written,
every successor did so too, and the survivors of a real disaster would have passed the office round
for ever. A successor now stands aside only if it hears nobody.

**Standing aside is no use while the store is down.** The history checker cut a steward off at full load, and
1.4 s later took the store away for ten. The steward's 3.5 s ran out while nobody could take over, so it then sealed all
24 others. The simulator had excused that, as it does any seal when a cut overlaps another fault. Now, if the renewal that
ends the wait is slow or the store has set anything back, it stands aside once more. Only once, or the last survivor on a
slow store would never carry on. An outage that the steward does not notice at all, or a second one, can still do it.

**Counting from the last renewal.** The wait for old validity first ran from a mount's first read
of the head after the link broke. It now runs from when the steward last spoke of that revision. On
25 machines at the brief's load, the longest stall after killing the steward went from 4.3 to 3.7 s.
A paused steward gave 3.8 s twice, and once, between other changes, 6.5 s, which we did not explain.

**Found by long simulations**, each in about one seed of 10,000 or fewer:

- After every machine lost power, a newcomer waited eight seconds and then stood aside for the dead:
  15.5 s. Having watched that long, it no longer stands aside.
- A leaving steward named a successor that had lost the store, took the office back, and named it
  again. It now picks another, and [asks first](handover.md).
- In a storm of 503s a steward was deposed, answered its summons, and was sealed a second later while
  still storing its batches. It now gets three seconds while the store is throttling.

**Found by reading**, before any test did: a join that was delayed on an old link, or made for an
earlier epoch, was believed, which freed leases that were still in use. Joins are now numbered and
bound to one epoch, and [the model](protocol-model.md) reproduces both.

**Found only on separate machines.** A clean handover took up to 3.3 s. The leaving steward's mount
must join its successor, and was spending 0.7 s asking a kernel that had already unmounted to forget
its cache; the same race could stop the daemon with a failed assertion. With both mended it took
0.9 to 1.2 s at full load. [The rest](handover.md) came later.

**A steward cannot seal its own mount.** A bug in the FUSE layer once left a recall unanswered. On
other mounts that cost three seconds and a seal. On the steward's own it cost everybody 35 s and
EIO, since the steward carried on renewing. The bug was fixed, but the next one would do the same.
So a steward whose mount has not answered for five seconds, or joined in three, now stands aside just
as if it were cut off, and its successor seals it. The simulator's `Jam` fault fails without that. Three
seeds in 100,000 then stalled just past their limits: in 117648 and 195004 the office went to another jammed
mount, which now declines it, and in 179932 a successor still had five seconds to join itself. On
the next run, in 103942, a stuck steward stood aside only once, before any mount that could replace it
had arrived. It now does so again and again.

**A steward that was cut off just as it left** sealed three healthy mounts, in the history checker.
They never heard who was to succeed it, and it took the office back a moment before they would have
taken it. It heard nobody and stood aside, as it should. But when the cut healed, the first answer
ended that, and it sealed all three at once for having been late. Now it lets the others go first by
a second, and any steward that begins to hear its peers again gives the rest 1.5 s.

**Not done: a shorter grace for a deposed steward.** Halving its second would end a stall half a
second sooner when a steward is paused or cut off. It would also seal a steward for a pause of two
seconds, about half the time. We kept the slack.

**A successor that was cut off while mounts were joining** sealed the one whose join had not arrived,
again in the history checker. Mounts that had joined and were waiting for a welcome sent nothing, so
they never counted as silent, and it believed that it could hear them. They now send heartbeats too.

## One question instead of many timers

Most of the above are one mistake: a steward that was itself cut off blamed the others. We had inferred
that from missed heartbeats, which took about a second to notice, so it renewed once more and put off
its own replacement. A steward cut from its peers alone stalled them for 5.4 to 6.1 s, against 3.2 to 3.6
when it lost the store too. One that could hear but not be heard never noticed, and sealed everybody.

Now it asks (`steward/quorum_check.rs`). Before each swap and each seal it must have heard from half of the
mounts in the last 100 ms. Busy mounts have always just spoken, and quiet ones are sent a roll call. If
too few answer it stands aside, as before. So its last renewal comes before the cut, and not after. If
the answers come late, everybody's time to answer starts again, which covers a cut that heals. That
replaced the count of silent peers, the 1.5 s for mending, the heartbeats before a welcome, and both
exceptions for a throttling store, which [joins no longer need](joining-without-the-store.md).

We first meant to count only answers to the roll call itself, which proves both directions at once. But
a steward that is behind with its messages would then renew late, and be deposed for being busy. So any
message counts, and a heartbeat says whether its sender has heard the steward lately.

**A stuck steward now names its successor.** A mount used to know when its kernel had jammed, and declined
the office. With nothing left to withdraw from the kernel, the simulator's `Jam` became a wedged task, of
which a mount knows nothing. Two such mounts passed the office between them, since those who hear a steward
let the others go first, and the first response was to excuse that in the judge. Instead the steward asks for
a successor as if it were leaving, which only a sound mount answers, and the excuse is gone.

**A summons is repeated** until its mount joins. In 30,000 seeds, one overtook the news that the old link
had broken, and another the welcome that was on it, and each time a healthy mount was sealed.
