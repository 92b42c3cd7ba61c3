# A cut-off successor lapsed an idle mount

**Found by** a tester of the core.

**How it showed.** One of three mounts was cut off from the others, but not from the store. When the steward stalled for 5 s it took over, and both others lapsed, though no fault had struck one of them.

**Cause.** A successor does not count its silent predecessor, and wins a tie. So it went on alone, as it must if the others have died. They saw the head being renewed, and waited.

**Fix.** A suspended mount that has never reached a living steward, in 6 s of trying, asks the other suspended mounts for a sign of life (`election/majority.rs`). If they are more than the writers that the steward serves, it takes over. The cut-off mount cannot do the same in turn.

**What was weighed.** Standing aside for longer. That would slow every recovery from the death of two mounts, and the predecessor may still be stalled when it ends.

**Cost.** The others wait for about 8 s. A daemon of f13bc70f does not take the office back. If two mounts are cut off from a sound steward and reach the store, it is now the steward that lapses, and not they. [One that has no store counts too](mount-without-a-store-helps-depose-a-healthy-steward.md), which is a bug.

**What is left.** If the two sides are equal, the steward's wins, and the other lapses as any mount does that stays cut off.

**Test.** `cut-off-successor-lapses-an-idle-mount`.
