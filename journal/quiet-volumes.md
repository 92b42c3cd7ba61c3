# Read leases last 7 s while nothing changes

**The problem.** A mapped library or a polling editor needs a read lease, and only a swap of the head renews one. So a workspace that was merely open made 1.6 PUTs a second, which costs 30 times the storage of 30 GB.

**What we built.** After a minute in which nothing has changed or gone wrong, the steward swaps every 6 s, as an idle one does, and its heads allow read leases of 7 s. Heads could already announce long read leases, for slow stores,
so a successor waits them out by the old rule. Any change, join, silence or slow swap ends the quiet. The leases that have been given then run their course, and a mount that answers gives up its keys as promptly as ever.

| Choice | The other way, and why not |
| --- | --- |
| The long leases lengthen no grace. | Those of a slow store do. A silent mount would be sealed only after 7 s, and then still be waited out. |
| 7 s | At 7.6 s, drift is allowed for twice over two stewards, and the wait passes 8 s. 7 s leaves each swap the same second as usual. |
| A minute | With a few seconds, the pause between two steps of a build would turn a death's 2.5 s into 8. The minute costs 96 PUTs. |
| Heads allow them only within 30 s of a read. | If always, an idle volume's successor would wait for leases that nobody has. If only during a read, an editor that polls every 7 s would cause an extra swap each time. |
| Not beside a mount with read-only keys | The last writer's unmount waits out that mount's lease. |
| A mount is told that its lease is a quiet one. | It otherwise takes a head that stands for 1.1 s for a dead steward. |

**Results.** In the simulator, one or three mounts that read every 0.25, 4, 7, 13 or 40 s make at most 0.2 requests a second between them. `mapped-file-costs-a-put-every-second` counts the same on real mounts.
Twenty volumes that each got two calls of `stat` a second made 3.33 requests a second in all, or a tenth as many as before (`tarn-bench idle --size small --mounts 20 --seconds 70 --in-use --births 100`, one run).
Under six kinds of fault, on the steward or another mount and at 14 moments of the cycle, the first writer waited less than 8 s. `tools/model/tests/long_read_leases.rs` checks how heads pass the wait on.

**The price.** A newcomer does not trust the head's age with freshness. So if a quiet machine vanishes, the first writer waits 7 s from its own first read, even hours later, where it waited 2 s.
A quiet steward also looks idle to a newcomer until its first change has been stored, which takes up to 0.6 s if nobody syncs it. If a lone one stalls just then, it is replaced after 8 s, and not after its whole lease. That is from the code, and was not run.
