# The room of writes that were lost in an outage stayed taken

**Found by** a tester of the core, at f13bc70f.

**How it showed.** Other mounts got `EDQUOT` on an empty volume.

**Cause.** The release tried once to give its reservation back, in the outage, and nothing tried again.

**Fix.** One task now works a mount's charges and its reservation out afresh ([the decision](../heirs-state.md)). A reservation that fails calls for that, and it is repeated until it succeeds.

**Cost.** On a volume with a quota, each such count reads the attributes of every file that the kernel has cached, in the background.

**Test.** `long-outage-keeps-the-room-of-lost-writes`.
