# A size from before a truncation fails a write (open)

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an older size](write-at-an-older-size-meets-a-moved-append.md), which caused it.

**How it showed.** A mount had called `stat` on a log. Others then moved an append, emptied the log and filled it again. An overwrite at the old size, through a new descriptor, gave `EIO`.

**Cause.** `check_end` takes out the overtaken sizes before it drops those that predate a truncation, and `OldEnds::add` gives them the file's present version.

**Test.** `size-from-before-a-truncation-fails-a-write`, which is expected to fail.
