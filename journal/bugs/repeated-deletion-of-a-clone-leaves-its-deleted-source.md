# A repeated deletion of a clone left its deleted source

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** The driver was killed while it deleted the last clone of a deleted volume. The repeated call succeeded, and that volume's files stayed for good.

**Cause.** The clone's head, which alone names its parent, was replaced before the parent was dealt with.

**Fix.** The whole chain is emptied first, and its heads are then replaced from the oldest on.

**Test.** `repeated-deletion-of-a-clone-leaves-its-deleted-source`.
