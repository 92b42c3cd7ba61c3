# An accepted loss comes back with a bystander

**Found by** a tester of the fixes.

**How it showed.** A third mount was cut off over `sync FILE` and the steward's unmount. The file's rename then gave `EIO` again.

**Cause.** Since [a fix](stalled-steward-forgets-a-departed-mounts-loss.md), a steward believes the losses that a latecomer brings.

**Still open.** The fix stays, since its bug lost data. Losses would need numbers, by which an end could outlive a term.

**Test.** `accepted-loss-comes-back-with-a-bystander`.
