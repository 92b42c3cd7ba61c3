# Modelling the protocol as a whole

The starting design had been model-checked in parts, never together, and what we built differs
from it just where the parts meet. Leases move before their batches are durable, the steward's lane
stores other mounts' batches, one batch can be in several lanes, and a clean leave places no seal.
So the question was how to get all of that into one model that can still be searched to the end.
The bounds and results are in [docs/reliability.md](../docs/reliability.md#the-model).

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
