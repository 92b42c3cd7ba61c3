# A killed daemon's reservation kept the volume full

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** Other mounts got `EDQUOT` on an empty volume, even after `tarn gc`.

**Cause.** The heir is the same writer, so the stored reservation went on counting. But the heir believed that it had none, and so never gave it back.

**Fix.** One task now works a mount's charges and its reservation out afresh ([the decision](../heirs-state.md)). It does so at every daemon's start, and compares them with the reservation that is stored.

**Cost.** On a volume with a quota, each such count reads the attributes of every file that the kernel has cached, in the background.

**Test.** `killed-daemons-reservation-keeps-the-quota-full`.
