# When is a steward that still gets through replaced?

**The problem.** A steward was judged only by whether half of the mounts had just been heard. One that got through badly stayed, and blamed the others.

| The steward's fault | Others waited | Now |
| --- | ---: | ---: |
| 35% of its packets lost | 7 to 18 s | 1.4 to 2.9 s |
| One packet in ten resets its link | 22 to 31 s | under the case's 6 s; under 2.5 s in the simulator |
| It alone finds the store slow, and then stalls (simulated) | 9.2 s | under 2.5 s |
| A successor has a slow route to the fast log (simulated) | over 5 s | under 5 s |
| Six other mounts are stuck (simulated) | 10 s | under 5 s |

**The rule.** A steward is *unfit* when it has evidence that another mount would do better. It then suspends nobody, tells the mounts, and hands over (`steward/fitness.rs`).
Its successor is not judged for 30 s, so a fault that strikes everybody costs one handover in that time. The unfit mount lets the others take over first for as long.
At first that excuse was unconditional, so a successor whose own links then failed stayed for the rest of it, and suspended healthy mounts (`second-unfit-steward-stays`).
Its links are now judged again as soon as at most one of them has had a mishap in 3 s, which a fault that strikes everybody does not allow.

## Bad links

A *mishap* is a heartbeat that comes 150 ms later than the last one did, one that says that the steward is not being heard, or a second join. The steward is unfit if, within 3 s:

- two links have had a mishap, since one link may be bad at either end;
- most links have had one, or are stalled now;
- two mishaps did not overlap, since one blip or one reset strikes every link at the same time;
- its own mount's link has had none, and the process has not overslept, since either shows a busy machine.

A mount that is short of processor time also sends late, and on overloaded machines stewards stood aside every ten seconds once successors were judged sooner. So a mount whose timer has gone off
50 ms late says so in its heartbeats for 3 s. That clears its link's mishaps, and if it is the steward's own mount, no link is judged.

It also stops renewing the head, because word of a handover may never get through.

Round trips, timed by the mounts, would be simpler, but they include the wait for a busy mount's lock, so a heavy load would look like loss. The kernel's count of retransmissions would be exact,
but needs a path from each socket to the steward, and a model in the simulator. Neither was built.

With 35% loss and four mounts that append to one file, the longest append took, on a busy machine:

| Version | Runs | Over 3.3 s | Over 4 s |
| --- | ---: | ---: | ---: |
| A quarter more mishaps than troubled links | 12 | 2 | 1 |
| The same, and a roll call every 150 ms after a mishap | 18 | 4 | 4 |
| Mishaps that do not overlap, links that leave a roll call unanswered, and a shorter wait for the old steward | 24 | 2 | 1 |
| The same, and a shorter wait for a silent steward that has answered its summons | 24 | 0 | 0 |

We guessed that more heartbeats would find the fault sooner. By themselves they did nothing: they queue behind the lost packet, and a stall showed only once it had ended. They help only as questions that go unanswered.
And half of the wait came *after* the verdict. The successor gave the old steward 1.5 s to join, and a TLS handshake at that loss mostly takes longer. It now gets 0.5 s, and its read leases are counted from its last renewal and not from the handover.

## A slow route

Once a swap has been out for 1.1 s, or the fast log is swamped, the steward nominates one mount every 3.2 s. The nominee says how long the store took to answer it. If that was under 0.5 s, and the steward is *then* kept
waiting for another 1.1 s, it hands over. Without the second wait, the end of every outage would look the same. This happens before two slow swaps can lengthen the read leases.

At first the steward timed the answer itself. An answer to an earlier nomination then passed for a quick one, on a log that was slow for everybody.

A mount that is watching the head also reads from the fast log, and lets the others take over first if that takes over 0.3 s (`mount/log_probe.rs`).

A steward can name no successor until its recovery has ended, which on a crawling log took 16 s (seed 821000433, with a fast log). So one that has been recovering for 3 s, and finds the log swamped, stands aside
if a newcomer is waiting. It does not for an earlier mount, which had its chance, or a log that is slow for everybody would let no recovery end.

## Stuck mounts

A mount whose task for the steward's messages is wedged used to say that it did not hear the steward. Enough of them deposed it, and then each other. We planned to stop its heartbeats, but silence from most mounts also makes a steward stand aside.
So the task that sends heartbeats looks into the link's queue, and if a message has lain there for 0.5 s it sends `Stuck` instead. Such a mount is no rival and no successor, and is slow to dial again, which would excuse it from its recalls.
As soon as one of them holds something up, all are asked for a sign of life, so that they share one grace.

## From the join on

Only by sending does a mount find out that its link was reset at the other end, so it sends every 0.4 s until it is welcomed. These are not heartbeats: those count as support, and would keep in office a new steward that nobody can hear.

## What is left

With one other mount, nothing shows whose end of the link is bad, and the steward stays. A fast log that has been slow for everybody may cost one needless handover as it recovers.
