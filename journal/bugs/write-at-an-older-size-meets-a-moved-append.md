# A write at an older size still replaces part of a moved record

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an old size](write-at-an-old-size-meets-a-moved-append.md).

**How it showed.** A program sought the end of a log, another mount appended once more, and a third mount's close moved both records. The program's write then landed in the first, with no error. So it did if the size came from `stat` before the `open`, or if only its second write reached the record.

**Cause.** A file remembers only the last size that it showed, and the daemon itself looks whenever a file that is open for reading changes. And only a write that begins exactly at that size spares appends.

**Fix.** An open file remembers the last 256 sizes that it has shown, and a mount remembers the last size of up to 1,024 files that are not open.
A write that begins at such a size carries it along to its own end, whether the move comes before or after that write.

**Cost.** After a move, a deliberate overwrite of a record fails at more offsets, until its descriptor has read that place or the file is opened again. Each `stat` of a file that is not open takes one more lock.

**Still open** if the size came from another mount or has been forgotten. The write then looks just like a deliberate overwrite, and to refuse all of those would forbid editing a log.

**Test.** `write-at-an-older-size-meets-a-moved-append` and `write-from-an-old-size-runs-into-a-moved-append`. `write-at-another-mounts-size-meets-a-moved-append` is expected to fail.

**Attacked.** The write is refused if the size came from `stat`, a listing or a descriptor that has been closed, and an overwrite from the start goes through. A size is forgotten once a reader has opened and closed the file after the move. One was also forgotten at [the mount's own commit](own-commit-forgets-an-old-size.md), and [wrongly kept across a truncation](size-from-before-a-truncation-fails-a-write.md). Both are mended.
