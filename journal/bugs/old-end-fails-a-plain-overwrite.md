# A plain overwrite fails for a size that nobody asked for

**Found by** a tester of how files are written and read, in an attack on [the fix for writes at an old size](write-at-an-old-size-meets-a-moved-append.md), which caused it.

**How it showed.** A program opened an empty file with `O_WRONLY`. Another mount's close then moved an append in it. The program's write at offset 0 gave `EIO`, and did so even after it had truncated the file itself and a new record had come.

**Cause.** The size at the `open` counts as shown. An old end is forgotten only by a read through that descriptor, and outlives truncations.

**Fix.** [A size of 0 is no old end](moved-append-stops-a-sequential-writer.md), and a later truncation ends all old ends. Any other size at the `open` still counts, since the kernel may give it to a program without asking.

**Cost.** None.

**Test.** `old-end-fails-a-plain-overwrite`.

**Attacked.** The case fails on 7c05b019 and holds now. A size that the mount finds overtaken only after the truncation [needed another fix](size-from-before-a-truncation-fails-a-write.md).
