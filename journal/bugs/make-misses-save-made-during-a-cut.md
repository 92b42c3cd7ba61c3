# A save that was made again looked older than what was built from the old bytes

**Found by** the first hunt, at ae38934.

**How it showed.** A file was saved, in place or by rename, on a mount that stalled. Another mount built from the old bytes. The save then
took effect with its first time, and `make` said for ever that there was nothing to do.

**Cause.** A lost change was repeated with its values unchanged.

**Fix.** Mounts report to an absent writer what they read and list. If a redone change replaces what was read, the file is dated from that
moment, unless a program chose its time (`mount/redo/meanwhile.rs`). Later steps compare that file's attributes without their times.
Dating every redone file afresh would have made the opposite mistake: an output would look newer than a source that was edited during the stall.

**Cost.** Protocol version 12, and the reports. Such a file's time differs from what `stat` first showed. If the steward has changed
meanwhile, everything is taken to have been read. A file that arrives with a time that a program chose, as from `rsync -t`, can still look older.

**Test.** `make-misses-save-made-during-a-cut`, `make-misses-rename-before-a-stall`, `resumed-save-keeps-a-chosen-time`.

**Attacked.** A directory renamed into place, a swapped link and a chosen time each still mislead `make` ([open](make-misses-old-times-put-in-place.md)).
