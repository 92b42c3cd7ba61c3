# Each new steward restarts a redo's wait (open)

**Found by** [the promise check](../promise-checks.md), with the profile `overlaps`.

**How it showed.** A mount with unsaved renames was cut off for 10 s, and the steward was killed meanwhile. More changes of steward and two outages followed. The mount's calls failed with `EIO` or waited for 137 s, and the
others did not see its renames. It then redid them all, 31.5 s after the last takeover. In the case, one clean handover makes a wait of 32 s one of 52 s. 0c457dc2 does the same.

**Cause.** The redo [waits until the dead steward is given up](late-removal-takes-a-stewards-open.md). Each steward counts that mount's 30 s from its own start, and leaves outages out.

**Why it is left.** No small rule is safe, and none was tried. The awaited mount may be alive, with the file open for writing, so a redo that stopped waiting by its own clock could remove what that mount then writes.
Outages must not count, since a live mount cannot find the steward in one. A successor could inherit the time that has run, but that needs a change of protocol, and proof that the mount was heard by nobody in between.

**Test.** `each-new-steward-restarts-a-redos-wait`, which is expected to fail.
