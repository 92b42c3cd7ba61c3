# A rollback takes a briefly stalled mount's volume

**Found by** a tester of the operator's tools.

**How it showed.** A volume's only mount stalled for a third of its lease. A rollback succeeded, and the writes to the mount's open file were in neither the volume nor the undo.

**Cause.** The rollback only suspended a silent mount, as a copy once did.

**Fix.** It waits for that mount's lease, and fails if the mount returns. A detach still only suspends, since it leaves the files as they are.

**Cost.** A rollback just after a machine has vanished takes 30 s longer.

**Test.** `rollback-takes-a-briefly-stalled-mounts-volume`.
