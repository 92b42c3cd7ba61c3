# A woken shell climbed to its removed directory's old parent

**Found by** a tester of the clients.

**How it showed.** A shell sits in a directory on a dormant mount. Another mount moves that, changes its mode and removes it, and a compaction follows. The shell then sees the old mode, and `..` leads to the old parent.

**Cause.** No compaction asks a dormant mount what it holds. So the directory's last attributes are gone, and the mount showed those from before its sleep.

**Fix.** The mount keeps no such copy, and the directory gives `ESTALE`, as on NFS. The true answer would need the volume to keep removed directories for as long as a mount may sleep, or a mount that stays awake while any program sits in it.

**Cost.** The mount cannot tell this from a directory that was only removed, so that common case fails too, once it has been reclaimed. `shell-outsleeps-its-directory` and `heir-of-a-dormant-daemon` now expect that.

**Test.** `woken-shell-climbs-to-its-removed-directorys-old-parent`.
