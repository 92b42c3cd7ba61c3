# A read on a dormant mount made a volume need its lost log

**Found by** a tester of the core, at f13bc70f.

**How it showed.** Two mounts woke, read, and were unmounted with status 0. Every command then refused the volume.

**Cause.** The steward left with no successor. The other mount could not seal its lane, gave up, and reported success.

**Fix.** If no mount accepts its nomination, a steward with a fast log [names one all the same](../leaving-a-fast-log.md). A successor that every mount joins needs no log to serve reads, or to close the volume.

**Cost.** None while the log works.

**Test.** `read-on-a-dormant-mount-makes-a-volume-need-its-lost-log`, and `unmounts_leave_nothing_that_needs_an_emptied_log` in the simulator.
