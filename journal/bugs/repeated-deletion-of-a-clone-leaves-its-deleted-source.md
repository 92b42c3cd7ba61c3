# A repeated deletion of a clone left its deleted source

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** The driver was killed while it deleted the last clone of a deleted volume. The repeated call succeeded, and that volume's files stayed for good.

**Cause.** The clone's head, which alone names its parent, was replaced before the parent was dealt with.

**Fix.** The whole chain is emptied first, and its heads are then replaced from the oldest on.
The first form of that never ended if withdrawn claims named each other as parents, as seed 192172 of the simulator's commands showed. The chain now stops at a URL that it has seen.

**Test.** `repeated-deletion-of-a-clone-leaves-its-deleted-source`, and `a_withdrawn_claim_that_is_its_own_parent_can_be_destroyed`.
