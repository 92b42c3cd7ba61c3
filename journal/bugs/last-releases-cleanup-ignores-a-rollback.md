# The cleanup of a8b8603e ignored a rollback

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** A daemon of a8b8603e stalled after closing its volume, which was then rolled back to a snapshot. Once the snapshot had been deleted, the daemon deleted the volume's files.

**Cause.** That build knows pins, but no fences.

**Fix.** If the volume or the target is of level 0, the rollback also leaves a copy of the target's pin, with the fork id 0. This build passes over such a pin, so it keeps no space and hinders no purge. To f13bc70f it is a dead reader's, which its `tarn gc` removes.
A rollback cannot tell that such a daemon may be left if both its target and the volume had been converted before it began.

**Test.** `last-releases-cleanup-ignores-a-rollback`. That needs a8b8603e, so CI runs `a_rollback_of_level_0_leaves_a_pin_for_deleters_that_know_no_fence`.
