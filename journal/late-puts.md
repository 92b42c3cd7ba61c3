# How does a purge outlast late PUTs?

**The problem.** A PUT that was given up can land after its object has been deleted, and so store a purged secret again. [Plugs](bugs/late-put-brings-a-purged-secret-back.md), empty objects at the freed keys, kept out only the PUTs whose keys a purge could name.
They missed the only copy of a killed mount's pack, whatever cleanup had deleted earlier, and old fast logs. They also caused three bugs of their own, since every reader had to take an empty object for a missing one.

| Option | Outcome |
| --- | --- |
| More plugs, from a note of each unanswered key | A killed mount leaves no note. |
| Every purge waits until signatures have expired | It is right, and always takes half an hour. |
| A mount leaves a warning object after its goodbye | Built before. It is missing just when the mount cannot reach the store, and a purge can overtake it. |
| The head says when a PUT last went unanswered, and the purge waits from then | Chosen. A leaving mount says it in its last message, so no head shows it gone without that. |

**A stalled mount signs afresh when it wakes**, so expiry alone bounds nothing. A PUT of files' bytes therefore needs the write lease. The library dates a signature itself, so the lease is checked in the HTTP client, after the signing.
The first design had a lease of its own, of some minutes, which would have lengthened every wait. The write lease needs no margin, since the head lists a suspended writer until that has run out.
A PUT without a lease waits, and does not fail: failures count against a fast log, and a mount that thinks itself cut off from that will not take over, and so would never get a lease.
At first it only waited, and a simulated writer then never learnt that an earlier copy had landed. So it now reads its key meanwhile.

**The wait is twice a signature's life**, since the store bears a clock that is ahead by one. `tarn store` gives its own in a header. A setting of the client's would have been a way to make a purge unsafe.
A head that has stood for longer than the wait shows that no lease has, so a volume that crashed yesterday is purged at once, unless something has mounted it since.

**It costs** an unmount the wait for its last race's losers, of at most 0.5 s, which it had already. With signatures of 5 s, the cases that wait took 21 to 74 s on three busy cores. No wait of the real length was run.

**A detach and a rollback need that lease too** (`volume/src/lease.rs`), since one that had stalled stored the secret again when it woke. Each first leaves its sign, a notice or a filled fence, and then reads the head.
It has the lease for a term after each such read that shows it not to be overtaken. Whoever overtakes it looks for those signs *after* changing the head, so it either sees the sign or has been seen.
To add that term to every wait would have lengthened them all. So the term is taken out of the allowance for a clock that is ahead: it is what this machine's clock leaves of that, up to 30 s.
It costs a rollback one more round trip, a purge and a detach one more listing, and a long detach a read of the head every 10 s. A detach that another has overtaken now fails.
A purge that is killed as it waits, and run again at once, counts from a few seconds too early for such a rollback.

**What is left.** A detach or a rollback that was killed left no word, until [a tester](attacks/purges-and-probes.md) showed the leak. A request that something on the way duplicates, and whose first copy is answered, is not known. Nor is an upload that a store takes in time and finishes much later.

## The store's clock

Each reply's `Date` bounds the store's time from both sides, given when its request left and when it came. A process uses its own clock, clamped into those bounds, so points keep their milliseconds where the clocks agree.
A gateway can date replies, so a point expires only by the earlier of the two clocks.

A rollback's pin could be brought back by late copies of its first two PUTs. Nobody takes a pin away before it is a minute old, so such a pin shows a gap between its times of writing, and the proof now fails on one.
That also fails a rollback which has stalled for a minute and lost nothing. Taking a new pin at each gap was rejected, since a mount of a point would then let go of a pin that it still had.

The first case for this moved the mounts' clocks with a preloaded library, and held without the fix. A mount reads its wall clock past the C library, so that moved only its signatures, as the checker's skewed clocks do. The case now moves the store's.

**Tests.** The `late-*` cases, `purge-waits-though-no-request-is-left`, `wrong-clock-drops-points`, and `late_puts.rs` in the simulator and in the `store` crate.
