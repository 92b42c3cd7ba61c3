# A lock was given up without a large write that was made under it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 35347606.

**How it showed.** The store refused a mount's packs for 50 s, and nothing else. An unlock failed after 40 s, and the next holder found the file without the last one's 12 MiB.

**Cause.** An unlock is held back only by an outage, and the wait for an upload did not say that it had run out. So its failure counted as that of a file which can never be saved.

**Fix.** That wait says so, as the others do (`fs/src/spill.rs`).

**Cost.** The lock stays for as long as the packs are refused.

**Test.** `unlock-goes-ahead-with-packs-unstored`.

**Attacked.** With an open file description's lock, whose program was killed 44 s into the unlock. The next holder got the lock once the packs were taken, and found all 12 MiB.
