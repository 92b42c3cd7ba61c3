# A read-only mount waits for a steward that cannot write its lane (open)

**How it showed.** In the simulator's seed 732008935, a listing on a read-only mount that no fault had touched took 18 s.

**Cause.** The store took the steward's swaps of the head, but none of its segments. A read-only mount shows only what is durable, and cannot store
the batches that it carries. The other writers could have stored them, but none had asked for their keys.

**Fix.** None yet. The steward could have a writer carry a batch that a read-only mount has long been waiting for.

**Cost.** None.

**Test.** `a_read_only_mount_does_not_wait_for_a_steward_that_has_lost_its_lane`, which is expected to fail.
