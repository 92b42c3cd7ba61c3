# Joining a new steward without waiting for the store

**Problem.** In a throttled storm, a busy workspace's steward was replaced, and seven of its ten
writers were sealed and lapsed, though nothing was wrong with them. A mount had to store its whole
outbox before it could join, closes were taking several seconds, and it was given three.

That rule made recovery simple, since a new steward had only durable batches to think about. But it was
also the one place where the steward's patience was spent on the store. A recall never waits for the
store, and that is why three seconds of silence can be taken for a fault.

## Options

| | |
| --- | --- |
| Give a mount three seconds instead of one if the steward has seen a 503 | What we had. It moved the limit, and the storm went past it. |
| Wait for as long as the mount says that it is still storing | Not built. Everybody would wait for the slowest PUT, and one mount that has lost the store would stop all 25 for half a minute, or need another limit. |
| **Bring the undurable batches along** | They are offered to the new steward as they were to the old one. |

A join now holds what was on offer. Batches that were never offered stay behind, provided that the
leases which it declares cover them; if the link broke in the middle of a release they go too. The
steward sets all that aside until it knows what is durable, and then treats it like any other offer.
Only an outbox too large for one message, 32 MB, is still stored first.

A mount that has lost the store but not its peers now lives through a takeover as well. Three scenarios
of the simulator noticed, since they had counted on it to lapse.

## Two things that we had not seen

**Directory times.** A close may return once its batch is durable and every mount has been shown its
directory's new time. A batch could have been shown by the old steward, and land under the new one, who
had told everybody to forget what they had been shown. The simulator found that in its first run. A mount
now announces its undurable batches again whenever it joins.

**A slot that has landed, unknown to its writer.** An empty outbox had also meant that a join told
of the whole lane. [The model](protocol-model.md) found this in 12 steps, where 4,000 seeds had found
nothing:

1. M's first batch lands, and M has not heard. Its steward seals M, finds the batch, and publishes it.
2. N, who carried that batch and the next, drops the first and stores the second alone.
3. The steward dies before the head records the seal. M joins the next, which finds only the second.

The cure is that **nothing comes of a seal until the head records it**. It costs one swap, about 50 ms,
before the first read after a crash. We could have kept that swap off the crash path with an exception
for writers that never joined. But without the exception, no steward ever grants the keys of a writer
that may be taken back, so a lease is good for as long as the head lists its holder.

That removed more than it added. The first version (c2a3c60) let a mount declare only leases of this
epoch or the last, had older mounts wait for the store after all, and added a message so that a join
which was never welcomed still counted. It would also have failed when it was most needed: a claim whose
reply is lost skips an epoch, and then every mount is too old. All of that is gone (35b6b81).

The extra swap exposed a livelock. Newcomers that a firewall kept apart each took the others' refusals
for a crash, and could now depose each other faster than any could finish mounting: 3,742 seals in one
seed, which no judge minded, and which we saw only in the totals. A newcomer now trusts a refusal once.

## It was not the only cause

With all that done, the simulator and the history checker each sealed a healthy mount in a throttled
takeover again, within minutes of each other. Several mounts try to take over at once. A loser answered the
winner's summons, but acted on it only when its own swap had ended, which under 503s took seconds. Some of
the original seven were probably that too. Requests for the head now run beside the supervisor, not inside it
(`mount/supervisor/errand.rs`).
