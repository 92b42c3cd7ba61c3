# Can a run defer `fsync`?

**The problem.** A development database syncs every commit, and each sync took a PUT. The gate already holds a run's output until all that the mount has made is durable, so the same wait can cover a sync.

**The decision.** `tarn run --defer-fsync`. The sync still commits, collects other mounts' writes and reports losses. Only its wait for the store is left to the gate. Outsiders wait by the same marks as for a close.

| PostgreSQL 15, with its clients in the run | A local disk | A run | With `--defer-fsync` |
| --- | --- | --- | --- |
| `pgbench`, one client, transactions a second | 463 | 28 | 385 |
| Eight clients | 284 | 34 | 741 |
| `initdb`, s | 1.3 | 7.9 | 6.4 |

These are rough: once each, for 5 s, with a debug build, on three cores of a machine whose load was over 150, and whose disk was busy too. The store took 20 to 80 ms.

**Why it is off by default.** Programs use `fsync` to order a file against things that the gate does not hold, such as another filesystem. Turn it on where the database and all that depends on its commits are in the run, or reach it through the gate.

The flag is recorded with the run, for an heir. A bit in the tag would have needed no record, but an older daemon draws all of a tag's bits at random.
The simulator's `nor_is_a_deferred_sync` crosses it with kills, pauses, cuts and outages, and sees losses if either replies or barriers are not held.
