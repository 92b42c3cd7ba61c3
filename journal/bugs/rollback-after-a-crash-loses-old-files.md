# A rollback after a crash lost old files

**Found by** a tester of backup and restore, at f13bc70f.

**How it showed.** With default settings. A mount was killed while a compaction was due, and the volume was rolled back to its last point. When the older points expired, cleanup deleted packs that the index used. `tarn fsck` had called the volume sound.

**Cause.** The rollback's own recovery compacted the pinned point without making a new one, so its packs were retained as unused from that very number. The rollback told by numbers which packs came back into use, and missed those.

**Fix.** The rollback reads its target's index to see what that uses. Apart from that, an audit checks the indexes before anything is given up, which also mends a volume that f13bc70f has rolled back. `tarn fsck` makes the same audit. [the design](../safe-deletion.md) has the costs.

**Test.** `rollback-after-a-crash-loses-old-files`. The simulator's `commands::scripted` has volumes as f13bc70f leaves them.
