# The steward's unmount stopped all reads while the fast log was down

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** Reads of checkpointed files gave `EIO` on every other mount.

**Cause.** No mount that is cut off from the log accepts a nomination, or takes over by itself.

**Fix.** If no mount accepts its nomination, a steward with a fast log [names one all the same](../leaving-a-fast-log.md). A successor that every mount joins needs no log to serve reads, or to close the volume.

**Cost.** None while the log works.

**Test.** `stewards-unmount-in-a-fast-log-outage-stops-all-reads`.
