# The steward's stall dropped a closed file after the fast log was lost

**Found by** a tester of the core. It is in f13bc70f too.

**How it showed.** The log came back empty, and the steward stalled for 5 s. Its closed file was never checkpointed, though no mount had died.

**Cause.** Another mount took over, and began to seal the old steward's lane. That could never end, and the old steward's join, which brought the lane from memory, was turned away.

**Fix.** A steward [takes back a mount whose lane it cannot seal](stall-in-a-fast-log-outage-stops-every-read.md), and then checkpoints what that brings. Forbidding the takeover was not built, since it would not help if the log were lost just after it, or if another mount stalled.

**Cost.** As for that bug.

**Test.** `stewards-stall-after-the-fast-log-is-lost-drops-a-closed-file`, and `a_stall_does_not_keep_an_emptied_logs_commits_from_their_checkpoint` in the simulator.
