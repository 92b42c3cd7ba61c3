# A restart left a directory that could not be moved

**Found by** a tester of the core.

**How it showed.** A daemon with `--restart` was killed as it ended a directory's rename, which gave `EIO` and had taken effect. Moving that directory to another parent then gave `ESTALE`, until a program looked it up.

**Cause.** The heir had the node at its new place, and the kernel at its old one, from which it cannot move it under the lock that a rename between directories holds.

**Fix.** A node's record says which RENAME has last moved it, and whoever fails that request puts the node back (`undo_rename`). The rename then looks like another mount's. That costs each node 16 bytes.
Doubting both names instead would also have cost a rename that had not taken effect its node, and whatever is mounted below that.

**Test.** `restart-leaves-a-directory-that-cannot-be-moved`, which failed 3 runs of 3 before, and `only_the_exchange_that_has_failed_is_undone`.
