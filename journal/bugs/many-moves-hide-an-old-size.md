# Sixteen moves hid that a size was old

**Found by** a review of [the fix for writes at an old size](write-at-an-old-size-meets-a-moved-append.md).

**How it showed.** A program called `stat` on a log. Other mounts moved appends 16 times before it wrote, and its write landed in a closed record, with no error.

**Cause.** The count of moves has four bits, and had come round. That could only hide a move, and never feign one.

**Fix.** Each move is also an edit, and those have 20 bits. A size counts as overtaken if there have been enough edits between two looks for the count to wrap, unless it is zero, which it now skips (`fs/src/lineage.rs`).

**Cost.** In a file that has had a move since its last truncation, 15 overwrites between two looks are taken for another. A write over an append, at exactly a size that was shown before them, then gives `EIO`.

**Test.** `many-moves-hide-an-old-size`.

**Attacked.** The case fails on a92076ba and holds now. The cost has [a case](deliberate-overwrite-of-an-append-fails.md), which showed it through a descriptor that stayed open on an idle mount.
