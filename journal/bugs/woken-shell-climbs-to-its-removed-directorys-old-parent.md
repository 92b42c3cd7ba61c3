# A woken shell climbs to its removed directory's old parent (open)

**Found by** a tester of the clients.

**How it shows.** A shell sits in a directory on a dormant mount. Another mount moves that, changes its mode and removes it, and a compaction follows. The shell then sees the old mode, and `..` leads to the old parent.

**Cause.** No compaction asks a dormant mount what it holds. So the directory's last attributes are gone, and the mount shows those from before its sleep (`fs/src/sleep.rs`).

**Fix.** None has been built. The mount cannot tell this from a directory that was only removed, so failing `..` would fail that common case too. The true answer needs the volume to keep removed directories for as long as a mount may sleep, or a mount that stays awake while any program sits in it.

**Test.** `woken-shell-climbs-to-its-removed-directorys-old-parent`.
