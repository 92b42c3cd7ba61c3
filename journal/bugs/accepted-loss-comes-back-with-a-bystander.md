# An accepted loss comes back with a bystander

**Found by** a tester of the fixes.

**How it showed.** A third mount was cut off over `sync FILE` and the steward's unmount. The file's rename then gave `EIO` again.

**Cause.** Since [a fix](stalled-steward-forgets-a-departed-mounts-loss.md), a steward believes the losses that a latecomer brings.

**Fix.** The steward numbers each loss and each end, within its term. Every mount keeps both, and brings them to the next steward, where the later of the two counts. A mount's own loss is treated in the same way once a steward has entered it, so a loser that was away no longer brings it back either.

**Cost.** Each mount keeps up to 65,536 ends, and each join and welcome carries them.

**Test.** `accepted-loss-comes-back-with-a-bystander`.
