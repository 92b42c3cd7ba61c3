# An ungated run kept a mount from rejoining

**Found by** an independent hunt through e47d27c6.

**How it showed.** After a lapse, the mount refused writes for as long as a shell lived that had been started without a gate.

**Cause.** The daemon still counted that run, and waited for it to end.

**Fix.** A run that falls back is cancelled in the daemon first.

**Test.** `ungated-run-keeps-a-mount-from-rejoining`.
