# How does a fork start in two round trips?

**The problem.** `tarn fork` waits for six round trips and the mount for two more, so a fork's first read came after 0.47 s even when the worker had the whole template.
[An earlier entry](many-forks.md) had concluded that six is the least, since the claim, the pin, the check and the head must stay in that order. They must, but nobody who only reads need wait for them.

## Options

| | Trips to the first read | Why not |
| --- | --- | --- |
| Store a live head first, and the pin beside it | 2 | A crash leaves a live fork with no pin. That needs a new phase, which every mount, command and collector must know, and a new proof that the pin was never lost. |
| Send the pin beside the claim | 5 and then the mount's | A collector may take the pin for stale while the URL still has a destroyed volume's marker. And after a crash, a pin whose fork has no head is kept for ever. |
| Have the agent keep a snapshot's head and a standing pin | 1 | The head has a secret, the agent has no keys, and a name may come to mean another snapshot. |
| **Start the mount on the head in memory, and hold its writes back** | **2** | |

Only the last was built. What it stores, and in what order, is what `tarn fork` stores, so the rule for pins and the model are unchanged. The argument is in `volume/src/fork/mounted.rs`.
The mount knows nothing of it: a layer of its store answers for the head, takes its first swap, and makes every other write wait. That swap is then the head that replaces the claim, which also saves a PUT.

- **The first trip** reads the name, the snapshot's head and the new URL at once. For that the worker keeps the id that each name last had, as a guess. With none it takes a trip more.
- **The second** stores the claim, so that a URL which is taken still fails the command. Beside it go a write that cannot succeed, at the pin's key, and a read of the snapshot's own pin. If either bodes ill,
  the command waits for the whole fork. So keys that may not pin get an error, and no mount that fails a moment later.
- **Others may come at once**, as a platform's other 24 workers do. Such a claim names a steward, and any store that meets a young one reads it again.

**What it costs.** The template's prefix gets one more write and one or two more reads for each start. A save or an unmount just after the start waits for three more trips.
A daemon that is killed within those leaves a claim, as a killed `tarn fork` does, though its command has succeeded.

## What each part gains

These are rough: medians of 24 starts at two a second, of `tarn-bench forks starts --size small`, on three cores of a busy machine. The store takes 20 to 80 ms, and the template is cached.

| | Has read, ms |
| --- | --- |
| Two commands, at e47d27c6 | 471 |
| One | 190 |

**The target of 0.15 s is missed on this store.** Each of the two trips is the slowest of four to eight requests, which is about 70 ms where the mean is 50. The rest is four processes.
Overlapping the daemon's preparation with the first trip would save some 10 ms, and was not tried. [An idle machine](full-workers.md#starts) gave the same median.

## A cold resume

It reads the head, swaps it, reads the index and then the file. Loading the index beside the swap takes five lines. It brought `tarn-bench micro first-byte --size small` from 0.254 to 0.210 s (medians of 30, rough), with the same requests.

**That is not in the product.** Its early request shifts the simulator's random choices, and `waiters_for_one_key_are_served_in_turn` then fails on seed 4, where a `chmod` takes 4.06 rounds of the queue and four are allowed.
The fault is older: without the change, seeds 16, 26, 42 and 54 of the first 60 fail, by up to 4.84 rounds, and with it seven do. [Such calls still wait in two queues](bugs/chmod-recalls-the-tokens-twice.md), and that must be mended first.
Its cost to 25 mounts that start together, each of which would fetch the index's opening for itself, was not measured.

## Too many starts

The agent gives out six turns for each core, in order of arrival, and takes one back after a second, so that a tenant whose store is down holds up nobody. Commands that bypass the agent are not limited. What the queue gains by itself was not measured, and [an overloaded machine](full-workers.md#starts) still fell far behind.

## A mistake

The new layer first dropped the call that chooses server-side encryption, so no write of any volume asked for it. A trait's default method hid that. The case `volume-forgets-its-encryption` found it, and now covers this command too.

It also went on showing the head from memory while that was on its way. If the reply was late and another mount took over, the mount took itself for restored from a copy until the reply came. Such a read now waits.
