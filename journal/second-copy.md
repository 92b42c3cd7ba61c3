# How can the others go on without a stalled mount, and not without its changes?

A create, a rename or a removal returned while it existed on one machine. If that machine stalled, the others went on without the
change, and it was [made again later](resuming.md), with guesses about what they had done meanwhile. We knew that this could not be mended
from the list of open bugs: 21 cases and three simulations had this one cause, and each fix had added a guess that the next case got past.
`make` missed edits, a lock had two holders, a synced file turned up under an old path, and mounts lapsed with no conflict. The redo, with its
premises, uses, doubts, witnesses, markers and lock traces, had grown to 2,400 lines, with hooks in 60 files. The last commit that has it is f216301f.

No guess can be right, since programs have already acted on the old state. So the change must not be missing in the first place.

## The options

| Option | Verdict |
| --- | --- |
| Every change waits for the store | 20 to 80 ms for each `mkdir`. Not tried. |
| A silent mount keeps its leases for 30 s | A crash looks like a stall, leases are wide, and a new steward does not know them. Each dead worker would block the rest. Not tried. |
| Changes are asynchronous only in subtrees that no other mount has touched | One `ls` in such a tree brings the problem back. Not tried. |
| **A.** Every change waits for a second copy in another mount's memory | The simplest to explain. A prototype made bulk work 2 to 10 times slower. It is this build with `BURST_GAP` at zero. |
| **Chosen:** the same, but a burst only writes its copies to the socket | A stopped or killed daemon's kernel still delivers them. Only a cut can lose any. |

## What differs from the first design, and why

**A burst belongs to a thread.** At first any change within 2 ms of the mount's last was in a burst. But three threads that each pause for 2 ms
then look like one burst, and return changes with no second copy, for no gain: none of them would notice a round trip. So each thread has a leaky
bucket, which bounds its waiting to one round trip in 2 ms. The first four changes always wait, which covers `ln -sfn` and an editor's save.

**Nothing is undone.** A voided call runs again, and the prototype put back what its first run had taken out of staging. Without that, the second run commits
nothing and reports success. Locks and quota charges would each have needed an undo too. Instead, what a call changes outside the metadata is put off until it may
return (`transact_then`), and other transactions wait for its keys meanwhile. So a recall's commit never leaves staging until it is safe, and needs no special case.
The price is that a dropped call must count as done, so a signal does not interrupt a lock that is in flight.

**A deputy applies nothing.** It was to apply and carry its copies once it had lost its steward. But its view may lack durable batches that they depend on, since that news is
deferred. So it only brings them to the next steward, which knows every lane.

**Lost batches come back as offers, under their old numbers.** A burst that is cut off, or a lone mount that a newcomer outwaits, is a single fault, and should cost only time.
The plan was to give the mount its leases back, and have it send the changes again under new numbers. But if nobody has had their keys, they are simply slow batches, and
the steward already knows what to do with those. [An earlier entry](resuming.md) rejected such a record of grants, because a lone mount holds everything. Keeping the grants narrow meanwhile
answers that, at the price of a round trip for each key, for up to 30 s, within a silent mount's exclusive leases.

**Only the keys that a lost batch wrote are checked.** The first build also kept what each had read. The model showed that to be needless: if nobody has looked at what the batch wrote, then
the order in which it comes first is serial, and agrees with real time. The one read with no lease that matters is of the quota, so setting one ends every such record.

**Numbers are used again, and the head has cutoffs.** A gap in a writer's numbers would have changed the stored format. Instead the head says, for each sealed mount,
where the other sealed writers' batches ended. It needs to list only those, since a writer that left in good order had stored everything.

**The model found one fault in the first build.** A call that gave up while its mount was suspended counted as returned from then on. If the first welcome was lost, the second join
offered its batch unchecked. What a mount has returned is now fixed at its suspension.

## Locks

To take a silent mount's lock after 1.6 s was the commonest cause of a lapse in real work, and needed traces in every list of locks. Now a lock ends only when the head drops its writer.
That one rule needs no exception for a death: a certain death only has the writer dropped sooner. A closed port is not certain, since it may be a firewall's.

| How a death becomes certain | Verdict |
| --- | --- |
| The sentinel keeps the daemon's port, and answers whoever calls | It covers every case, but a mount with a fixed port could not be started again. |
| **The sentinel calls every mount that its daemon knew** | Chosen. It needs the volume's secret, which the daemon leaves it in memory. |
| **Another mount answers at the address, or a newcomer takes over on its machine and [sees that it has died](newcomers.md)** | Chosen too, or a lone mount's crash would keep its databases locked for 30 s. If that is ever wrong, the mount lapses. |

## What it costs

- A commit's bytes, up to 4 MiB, go to the keeper as well as to the store. To send only to the store would make every later change wait for that PUT.
- Each transaction is a batch, so a key that is changed many times is stored many times until the next checkpoint.
- Two faults within a second of a change, in its maker and its keeper, can lapse a mount that the redo often saved.
- Whoever wants a vanished machine's lock waits for 30 s.
- Bulk work misses its limit of 1.3 times. At a round trip of 0.5 ms, two runs of `tarn-bench bulk` took 1.5 to 2.8 times as long for `tar` and 1.5 to 2.3 for `rm -rf`
  as the median of a8b8603e, which has no write token either. The profile is flat: mostly wake-ups, with a tenth or less in the socket.

## What is left

A mount lapses as soon as the maker of a batch that it carried is suspended without it, though that maker may yet come back and store it. So a freeze of
all mounts for 20 s lapsed 2 of 12 in one run of the checker. To wait for the maker would save most, but two mounts that carry each other's batches would wait for ever, and the model has not tried it.
