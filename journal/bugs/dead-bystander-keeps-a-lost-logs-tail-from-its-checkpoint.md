# A dead bystander kept a lost log's tail from its checkpoint

**Found by** a developer who was reading the recovery, and reproduced by another.

**How it showed.** The log came back empty, the steward stalled for 5 s, and a third mount that had written nothing was killed. The two others' closed files were never checkpointed, and were gone after `move-log --accept-loss`.
A mount that is only stalled does not cause this, since it is [taken back](stall-in-a-fast-log-outage-stops-every-read.md) when it wakes.

**Cause.** A new steward did no chore until every lane was read or sealed, and a dead mount's cannot be without the log.

**Fix.** A recovery that is stuck in that way checkpoints the batches that the joins have brought, if none can depend on an unread lane (`steward/rescue.rs`). Each join already says how far its mount's view has got, and a view holds all that its batches depend on.
So a view whose batches have all been found vouches for them. If the log returns, the rest is published after them, as if it had been slow.

**What was weighed.** Joins could bring the dead mount's batches too, from their views. That needs a copy of the tail on every mount, and gains little, since [the bytes are gone](log-lost-with-a-writer-leaves-its-file-without-bytes.md).

**Cost.** None while the log answers.

**What is left.** If the dead mount had commits that were only in its own lane, or a selective mount has one that no whole view has heard of, nothing is checkpointed. That is the documented loss of the last ten seconds. Reads still wait for the log.

**Tests.** `dead-bystander-keeps-a-lost-logs-tail-from-its-checkpoint`, and `a_recovery_that_cannot_end_checkpoints_only_what_needs_no_unread_lane` in the simulator.
