# A copy replaced the volume of a mount that had stalled briefly

**Found by** a tester of backup and restore, at f13bc70f.

**How it showed.** The target's only mount was paused for a few seconds. `tarn copy` replaced the volume, and the mount's writes were lost.

**Cause.** The copy's recovery suspended the mount, and the copy took a suspended mount for a dead one.

**Fix.** A target counts as mounted while any member may return. The recovery waits for that to end, as a purge does, so a copy to a target whose mount has crashed can take 30 s longer.

**Test.** `copy-replaces-a-briefly-stalled-mounts-volume`.
