# A read-only mount waited for a steward that could not write its lane

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in f720f27e.

**How it showed.** In the simulator's seed 732008935, a listing on a read-only mount that no fault had touched took 18 s.

**Cause.** The store took the steward's swaps of the head, but none of its segments. A read-only mount shows only what is durable, and cannot store
the batches that it carries. The other writers could have stored them, but none had asked for their keys.

**Fix.** While a read-only mount is present, the steward has one more writer carry all the offers for each second that the oldest has waited (`steward/relay.rs`).
A batch may be in any number of lanes, so nothing else changes.

**Cost.** When no lane works, every writer ends up holding the offers, and stores them afterwards.

**Test.** `a_read_only_mount_does_not_wait_for_a_steward_that_has_lost_its_lane`.

**Attacked.** With only one working lane among five, the listing stalled whenever that lane's writer had been idle for 3 s. It took the batch, but its ticker was asleep, so it never stored it.
Carrying a batch now wakes the ticker, at no cost (`a_writer_that_has_long_been_idle_stores_what_a_read_only_mount_waits_for`).
