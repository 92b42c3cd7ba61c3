# A mount that lost the store in its sleep failed every call

**Found by** a reader of the code, in [trials of sleeping mounts](../sleep-trials.md).

**How it showed.** After a cut from the store that began while a mount was dormant, its calls gave `EIO`, though an awake mount would have worked on through its steward.

**Cause.** A woken mount had forgotten its steward, and dialled only after a read of the head.

**Fix.** It remembers that steward, and [dials it](brief-stall-lapses-a-mount-that-has-lost-only-the-store.md) while it cannot read the head. [We had feared](../sleep-trials.md) that it could miss a rekeying. But a newcomer is welcomed only once a swap of the head has listed it, and no steward from before a rekeying or a rollback wins one.

**Cost.** None. If that steward has gone since, the calls still wait for the store.

**Test.** `a_mount_that_has_lost_the_store_in_its_sleep_works_through_its_last_steward` in the simulator.
