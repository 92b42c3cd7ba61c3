# Modelling the protocol as a whole

The starting design had been model-checked in parts, never together, and what we built differs
from it just where the parts meet. Leases move before their batches are durable, the steward's lane
stores other mounts' batches, one batch can be in several lanes, and a clean leave places no seal.
So the question was how to get all of that into one model that can still be searched to the end.
[docs/reliability.md](../tools/model/README.md) says what it checks, and [the searches and their sizes](#the-searches) are below.

## What reading the code for it found

Writing the model meant reading every line of `coordination` and asking of each message what
happens if it is late. That found more than the search did. The first four were fixed in f30ae56.

1. **A late join was believed.** A join means "I hold nothing", which is true only when it is sent.
   One that sat in a cut connection could arrive after the mount had joined again and taken leases,
   and the steward would give those away. Joins are now numbered.
2. **A later epoch believed it too**, and so took the lane as accounted for without its newest,
   acknowledged, segments. A join now counts only in the epoch that it was made for.
3. **A lane could be sealed under an id that the head never listed.** A successor gave that id to
   another mount, which lapsed at its first commit.
4. **An operation could wait for ever** for a lease whose holder's lane could not be read.
5. **A leaving mount could acknowledge a batch that it carried**, from a slot that no recovery would
   read. We had noticed this in reading and judged it negligible, and the first model simply
   assumed that a leaver acknowledges nothing. Removing that assumption lost an acknowledged batch
   in 8 steps, and nothing in the code enforced it. A mount now leaves only with an empty outbox.

The first, second and fifth are rules that the model can do without, and each then gives its
counterexample. The third and fourth are outside it. With all rules in place that model found nothing.

## Choices

**No policy.** The model has no requests, recalls, heartbeats, summonses or timeouts. Whatever they
would lead to may happen at any moment. That covers more behaviours with fewer states, and the model
stays true when a timeout is tuned. The price is that it says nothing about progress.

**No crashes.** For safety, a crashed mount is one that takes no more steps, and a zombie is one
that takes them late. Every search has both for free. Durability is checked in every state by
recovering from the store alone.

**Terms instead of clocks.** Each deadline is one bit, "good until this term ends", and one step
ends the term for everybody. That leaves no margin, which is the worst case, and it can still tell
counting from a request from counting from its reply. We did not build a model with numeric clocks.

**Sets of batches instead of values.** A view, a ledger and an index are each a set of batches and
one bit that says whether any was applied out of order. A lost update, a hole in a writer's history
and a copy applied twice are then all one check.

**Several scenarios of one model**, because every allowance multiplies the states:

| from | adding | states |
| --- | --- | --- |
| an eviction, two PUTs in flight | one slow link | 0.6 to 2.3 million |
| a takeover with an expiry and a fold | a second seal | 1.9 to 3.1 million |
| the same with two seals | one slow link | 3.1 to 12.3 million |
| three mounts, a seal, a takeover | a second seal and takeover | 1.4 to 141 million |

So most links deliver at once, and a scenario names the ones that do not.

**What a grant brings.** At first a grant in the model followed every earlier offer, while the code
sends only those that it depends on. The model now keeps the steward's reckoning of dependencies as
the code does, apart from the truth that the checks use. Leaving out a writer's own earlier offers
breaks a promise in 6 steps, and leaving out those that came with its grants in 7.

**Modelling a change before it is made.** [Leases that outlast a link](handover.md) and
[visitors](visitors.md) were modelled from their descriptions, while the code was being written. Two
conditions that the descriptions lacked came from writing that down, and the search confirmed them: a
mount that has asked to leave may declare no leases, and nor may a visitor.

## The first bug that the search found

[Joining with undurable batches](joining-without-the-store.md) was modelled from its description too. We
had read that description for races and found one, in the previews, which the model leaves out. The first
run of `takeover` found another, which needs a segment that has landed unknown to its writer, a seal that
is never recorded, and a third lane. Ever since the first model, "a mount joins with an empty outbox" had been
quietly doing a second job.

We tried both cures in the model before either was written. Each passed the small scenarios and three
more of 6 to 8 million states. The dearer one made two old rules and two new ones needless, so it was chosen.
Each of the 14 rules that came with it has a counterexample of 7 to 16 steps, so nothing more could go.

Three things had to become truer to the code first, or the rules about them would have seemed needless.
A view now forgets the batches of writers that are gone. The steward keeps the last offer to each key, and
does not work it out. And a slot that settles before the welcome is reported after it.

## What went wrong

**The model became infinite.** A mount may join a deposed steward any number of times, and each join
added to what the steward had set aside. No small scenario has that. `long-handover` filled 37 GB in
under a minute. A join that brings the same again now changes nothing.

**Two new rules seemed needless.** With two mounts, one of them leaving, nobody is left to read
anything stale. But the steward's table had two holders for one key, which a third mount would suffer
from. So that became a promise of its own, *Exclusive*. It then broke first for several old rules, and
hid what they are really for, so each rule is now tried against one named promise.

**A promise was too weak.** *Fenced* let a sealed mount keep its validity while its locks were given
away, so the model passed a design with [that very bug](bugs-found-by-simulation.md#found-by-reading-and-then-scripted).

**The first bounds were too generous, and too small.** Two scenarios did not finish in 25 s on six
threads. Yet four rules gave no counterexample in the 12 s that we allowed each, in scenarios full
of writes and folds that they do not need. The three about clocks fail in 15 steps with one write
and two expiries, and going back to an old epoch needs a third mount and a broken link. Each got a
scenario with less of everything else, of 0.3 and 0.6 million states. Without the test that removes
rules, we would not have known what the first set was blind to.

**One search was too large.** Three mounts, two keys and three writes with a seal and a takeover had
found nothing when we stopped it after 18 minutes on two threads. `carried-recovery` has one key.

## Two guards that safety does not seem to need

The model lets garbage be deleted as soon as a committed head lists it, where the code also waits
for recovery and for strays. No promise breaks within these bounds. That is too little to remove a
guard on, so it stays.

The other was that a new steward granted no exclusive lease until the head recorded the seals of its
recovery. It now grants nothing until then, and the model does need that.

## The searches

The counts are for all mounts together. An *expiry* is all read leases running out. Swaps, PUTs,
releases and deletions are not limited. Each scenario must also reach the hard states that it is
for (`milestone.rs` has 28), such as a segment above a seal, two epochs answering at once, or a
deposed steward's seal in a deleted slot.

| scenario | mounts | keys | writes | grants | seals | takeovers | expiries | checkpoints | also | states |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | ---: |
| leases | 2 | 1 | 2 | 3 | | | | | slow links, a broken link, shared leases | 998,762 |
| resuming | 2 | 1 | 2 | 2 | 1 | | 1 | 1 | a suspension, a broken link, two PUTs, shared lane | 4,463,167 |
| resuming-elsewhere | 2 | 1 | 2 | 2 | 1 | 1 | 1 | 1 | a suspension | 4,508,626 |
| carrying | 3 | 2 | 3 | 3 | | | | | | 639,307 |
| chains | 3 | 2 | 2 | 4 | | | | | | 840,485 |
| eviction | 2 | 1 | 2 | 2 | 1 | | 1 | 1 | two PUTs in flight, shared lane | 758,703 |
| takeover | 2 | 1 | 2 | 2 | 2 | 1 | 1 | 1 | | 6,262,989 |
| clocks | 2 | 1 | 1 | 2 | 1 | 1 | 2 | | a slow link, a takeover's reply lost | 577,723 |
| strays | 3 | 1 | 1 | 2 | 1 | 1 | 1 | | | 2,804,175 |
| rivals | 3 | 1 | 1 | 2 | 1 | 1 | | | a broken link | 1,392,233 |
| turnover | 3 | 1 | 1 | 2 | | 1 | | 1 | a newcomer, two leaves | 1,697,085 |
| late-joins | 2 | 1 | 1 | 2 | | 2 | | | a broken link, an abandoned join | 102,847 |
| handover | 2 | 1 | 1 | 3 | | 1 | | | slow links, a leave, shared leases | 431,104 |
| catching-up | 2 | 1 | 2 | 2 | | 1 | | 1 | a slow link, a broken link | 1,140,111 |
| bringing | 2 | 1 | 2 | 2 | 1 | 1 | | | a broken link, perhaps in mid-release; shared leases and lane | 1,103,162 |
| reunion | 3 | 1 | 2 | 3 | | 1 | | | | 2,204,160 |
| latecomer | 3 | 1 | 1 | 3 | | | | 1 | a leave, two broken links | 1,571,934 |
| old-leases | 2 | 1 | 1 | 2 | 1 | 2 | | | shared leases and lane | 191,474 |
| read-only | 2 | 1 | 1 | 3 | 1 | 1 | 1 | | a read-only mount on a slow link, a broken link, a leave | 837,144 |
| polling | 2 | 1 | 1 | 2 | | 1 | | 1 | a read-only mount's look at the store, a newcomer, two leaves | 182,700 |
| wake | 2 | 1 | 2 | 2 | 1 | 1 | | | a look | 1,305,008 |
| last-look | 2 | 1 | 2 | 2 | | | | | a look, a leave on a slow link, two PUTs | 155,003 |
| *every-fault* | 2 | 1 | 2 | 2 | 1 | 1 | 1 | 1 | a leave, a broken link, two PUTs, shared lane | 96,216,085 |
| *slow-links* | 3 | 1 | 2 | 3 | 1 | | | | two slow links, shared leases and lane | 31,962,738 |
| *cleanup* | 3 | 1 | 2 | 2 | 1 | 1 | 1 | 1 | | 216,110,334 |
| *long-handover* | 3 | 1 | 1 | 2 | 1 | 2 | | | a leave, shared leases and lane | 54,541,489 |
| *three-epochs* | 3 | 1 | 1 | 2 | 2 | 2 | 1 | | | 457,641,265 |
| *two-recoveries* | 2 | 1 | 2 | 2 | 2 | 2 | | 1 | a slow link, broken releases, shared leases and lane | 246,197,299 |
| *long-chains* | 3 | 2 | 3 | 5 | | | | | | 117,633,783 |
| *broken-chains* | 3 | 2 | 2 | 3 | 1 | 1 | | | | 238,265,789 |
| *resuming-in-company* | 3 | 1 | 2 | 2 | 1 | 1 | 1 | 1 | a suspension | 357,214,690 |
| *carried-recovery* | 3 | 1 | 3 | 3 | 1 | 1 | | | | 306,600,683 |

The large ones are in italics. None has a counterexample. States are told apart by 64-bit hashes,
so the largest search has about one chance in 180 of having skipped one.

## What each rule is for

A test removes each of these 56 rules in turn, and requires this outcome.

| without this rule | breaks | in | steps |
| --- | --- | --- | ---: |
| Only the gap-free prefix of a lane is acknowledged | Durable | eviction | 7 |
| A silent writer's lane is sealed, not merely read | Durable | eviction | 9 |
| The seal that ends a lane is never deleted | Durable | eviction | 12 |
| A mount leaves only once what it carries is durable too | Durable | turnover | 8 |
| It then takes nothing more to carry | Durable | last-look | 15 |
| The head is replaced only by compare-and-swap | Fenced | takeover | 7 |
| A newcomer is welcomed only once a committed head lists it | Durable | turnover | 5 |
| A sealed writer's locks count until the head records the seal | Fenced | takeover | 6 |
| What its seal found is not published until then | Ordered | bringing | 13 |
| Nor does a recovery end, even if the seal found nothing | Exclusive | old-leases | 10 |
| Only what a committed head calls garbage is deleted | Durable | eviction | 7 |
| Undurable writes to a key are offered before it is released | Fresh | leases | 10 |
| A grant follows the offers that wrote its key | Fresh | leases | 10 |
| It follows their writers' earlier offers too | Ordered | carrying | 6 |
| And the offers that came with those writers' grants | Ordered | chains | 7 |
| A mount stores what it carries, ahead of its own batches | Ordered | leases | 11 |
| A batch that is in several lanes is applied once | Ordered | leases | 13 |
| A writer stays listed while any batch of its is on offer | Durable | eviction | 12 |
| A release does not undo a grant that it crossed | Fresh | leases | 11 |
| A new steward accounts for every lane before it welcomes anybody | Fresh | takeover | 7 |
| It applies what it found in the order of the stamps | Ordered | takeover | 6 |
| A mount never goes back to a lower epoch | Fresh | rivals | 13 |
| A join that was meant for another epoch is ignored | Fresh | late-joins | 11 |
| So is one that a later join has overtaken | Fresh | late-joins | 9 |
| A join declares no leases once its mount has asked to leave | Exclusive | handover | 10 |
| A mount keeps its view only if nothing was checkpointed meanwhile | Ordered | catching-up | 14 |
| A join brings what its mount had offered | Ordered | bringing | 8 |
| It brings what its mount carries | Durable | bringing | 12 |
| It keeps a batch secret only if it declares its leases | Fresh | bringing | 7 |
| A new steward sets offers aside until it has published what is durable | Fresh | bringing | 14 |
| It keeps them if the mount that brought them is lost or sealed | Fresh | bringing | 10 |
| An offer that is brought again keeps its place | Ordered | reunion | 12 |
| That mount's next offer still depends on it | Ordered | reunion | 13 |
| The steward takes a batch of an unlisted writer to be published | Ordered | latecomer | 16 |
| So does a mount at its welcome | Ordered | latecomer | 12 |
| Slots that settle between a join and its welcome are reported afterwards | Ordered | catching-up | 11 |
| A view that is made afresh gets those slots | Fresh | catching-up | 13 |
| It then gets the outbox | Fresh | catching-up | 13 |
| A sealed lane is opened again only beyond every PUT that may still land | Once | resuming | 16 |
| And only when all that it held is in the index | Durable | resuming | 14 |
| And only when no batch of its writer's is on offer | Once | resuming | 13 |
| Its writer is welcomed only once the head shows it open | Durable | resuming | 13 |
| A read-only mount declares no leases | Fresh | read-only | 12 |
| A leaving steward ends a read-only mount only once its read lease has run out | Fresh | read-only | 7 |
| A read-only mount with no steward looks at the store for every call | Fresh | polling | 8 |
| It reads the lanes that the head lists | Fresh | polling | 8 |
| It reads them again for as long as it finds more | Ordered | wake | 10 |
| The look counts only if the head is then unchanged | Fresh | polling | 9 |
| A steward gives no read lease beyond its own authority | Fresh | clocks | 17 |
| Authority counts from when the swap was sent | Fresh | clocks | 17 |
| A read lease counts from when the mount asked | Fresh | clocks | 15 |
| A sealed mount's leases move only once its read lease has run out | Fresh | eviction | 10 |
| A new steward that sealed anybody waits out the old read lease | Fresh | takeover | 11 |
| Until then, the locks of those that it sealed still count | Fenced | takeover | 6 |
| The head tells a successor that a sealed mount may still be valid | Fresh | strays | 13 |

## The second copy

[The second copy](second-copy.md) went into the model from its design, while the code was being written. The model gives each batch a number, which a voided
batch shares with a later one, so that a resuming mount and its steward decide by numbers alone, as the code does. It found two things within minutes:

- A call that gave up while its mount was suspended counted as returned. If the welcome was then lost, the next join offered that batch unchecked (14 steps).
- A keeper must keep a copy even if another mount has already put that batch on offer. Otherwise the next copy goes on offer without depending on it (19 steps). The code already did.

It also needed no check of the keys that a lost batch had only read, which was then taken out of the code.

Three mounts with keepers did not finish at first. So most of these scenarios are *brisk*: stewards swap and checkpoint at once, read leases end with each seal,
and nothing is deleted. Some also let only one mount take over. That leaves out a sealed mount that is still answering. Before the change, the search found that such a
mount can show a batch that its maker has just voided, if both were sealed. It lapses as soon as it asks to resume, so that was taken for no fault.

| scenario | mounts | writes | seals | takeovers | also | states |
| --- | --- | --- | --- | --- | --- | ---: |
| locks | 2 | 1 | 1 | 1 | a mount is given up; not brisk | 17,612 |
| keeping | 2 | 2 | 1 | | keepers, bursts, a slow link that breaks | 1,162,218 |
| deputy | 3 | 2 | 1 | 1 | keepers | 5,260,298 |
| records | 3 | 1 | 1 | 2 | bursts, a newcomer, the volume is closed | 14,919,150 |
| two-stalls | 3 | 1 | 2 | 1 | keepers, bursts, a mount is given up | 1,685,245 |
| stale-copies | 3 | 1 | 2 | 1 | keepers, a slow link | 189,414 |
| reused-numbers | 3 | 2 | 2 | 1 | | 3,920,820 |
| looking-on | 2 | 2 | 1 | | bursts, a look at the store | 85,452 |

There are 17 new rules, and the removal of each breaks a promise in 8 to 17 steps (`tools/model/tests/model.rs` says which, and where). The large scenarios were not searched again.
