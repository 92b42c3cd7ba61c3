# After changes of steward, a redo missed three true conflicts

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 3ac9a453.

**How it showed.** In the simulator, after [witnesses](steward-change-lapses-without-conflict.md) and [traces](shared-lock-lapses-stalled-mount.md) came in. A directory was moved again
over a write that had been synced below it, or over a file that the last steward had open for writing. And a lost lock was taken again though another mount had held it.

**Cause.** Each time, incomplete knowledge passed for complete. A third steward counted an unheard writer as heard, since the head no longer listed it. An open shows in no
lane, so its mount was not unheard at all. And locks left no trace once a steward had given the stalled mount up, though a successor takes that back until the head has dropped it.

**Fix.** Only a writer's join makes it heard. A lost move waits for every suspended writer that has not joined this steward, but does not conflict merely because that has gone, since its
open files go with it. Locks leave traces until the head has dropped the writer (`Roster::has_revivable`).

**Cost.** After a change of steward, a mount with a lost move of a directory waits for up to 30 s for any other that is stalled, or whose machine has vanished. The roster has one more field.

Removals, replacements and swaps of links [have since been made to wait too](late-removal-takes-a-stewards-open.md).

**Test.** `tools/simulator/src/tests/witnesses.rs`. Its random chains of stewards showed the first in 3 of 1,500 seeds, and nothing in 10,000 afterwards.

**Attacked.** By reading for waits in a circle, of which there are none, since a join needs no redo. A wait can [lapse a third mount](redo-outwaits-a-waiting-maker.md), since mended.
