# A stall stopped every read while the fast log was down

**Found by** a tester of the core. It is in f13bc70f too.

**How it showed.** After a stall of 5 s, a mount read nothing until the log was back, and no other mount could read its checkpointed files.

**Cause.** The steward could not seal its lane. Until it had, the mount could not resume, and its leases were not freed.

**Fix.** With a fast log, a mount is told that it is suspended only once its lane is sealed, and so keeps its leases until then. If it joins while the seal is failing, the steward takes it back.
That is safe for the reason that a successor may take it back: nothing of a mount's is given away until the head records its seal. If the seal lands late, the mount meets it, and asks to resume.

**Cost.** With a fast log, a mount that is being suspended dials again until the seal is written.

**Test.** `stall-in-a-fast-log-outage-stops-every-read`, and `a_mount_that_stalls_while_the_log_is_down_reads_on` in the simulator.
