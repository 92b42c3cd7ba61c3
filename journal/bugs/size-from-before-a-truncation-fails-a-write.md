# A size from before a truncation failed a write

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an older size](write-at-an-older-size-meets-a-moved-append.md), which caused it.

**How it showed.** A mount had called `stat` on a log. Others then moved an append, emptied the log and filled it again. An overwrite at the old size, through a new descriptor, gave `EIO`.

**Cause.** `check_end` takes out the overtaken sizes before it drops those that predate a truncation, and `OldEnds::add` gives them the file's present version.

**Fix.** To drop those sizes first would lose a record that the truncation itself has moved. So the file says which came last: a truncation that [empties it](trimmed-log-forgets-an-old-size.md) and moves nothing sets its count of moves to zero, and zero overtakes no size.

**Cost.** That [field](../../docs/format.md) changes its meaning a little, and needs no conversion. A size from before a truncation still counts if appends have been moved since, and the mount has not looked in between.

**Test.** `size-from-before-a-truncation-fails-a-write`, and `many-moves-hide-an-old-size` for a truncation that moves.

**Attacked.** The case fails on a92076ba and holds now. The cost has [a case](deliberate-overwrite-of-an-append-fails.md). A truncation that [only trims the file](trimmed-log-forgets-an-old-size.md) voids its sizes too, as it did before.
