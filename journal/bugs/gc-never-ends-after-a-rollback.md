# `tarn gc` waited for ever on a volume that had been rolled back or destroyed

**Found by** the simulator's random commands, and by a tester of the operator's tools.

**How it showed.** A collection stalled, and its volume was rolled back or destroyed meanwhile. It then never ended.

**Cause.** It waited for a steward's answer, and no steward would have it any more.

**Fix.** It fails once the head shows that.

**Test.** `gc-never-ends-after-a-rollback`, and `no_command_costs_any_volume_an_object_or_an_undo`, at seeds 5 and 33.
