# A write at an older size still replaces part of a moved record

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an old size](write-at-an-old-size-meets-a-moved-append.md).

**How it showed.** A program sought the end of a log, another mount appended once more, and a third mount's close moved both records. The program's write then landed in the first, with no error. So it did if the size came from `stat` before the `open`, or if only its second write reached the record.

**Cause.** A file remembers only the last size that it showed, and the daemon itself looks whenever a file that is open for reading changes. And only a write that begins exactly at that size spares appends.

**Test.** `write-at-an-older-size-meets-a-moved-append`, which is expected to fail.
