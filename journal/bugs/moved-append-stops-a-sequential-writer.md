# A moved append stopped a program that wrote a file in sequence

**Found by** a tester who read [the fix for old sizes](write-at-an-old-size-meets-a-moved-append.md).

**How it showed.** A program wrote line after line through a write-only descriptor. Another mount's commit moved a third one's append, and one of the program's next writes gave `EIO` on every try.

**Cause.** Its offset had reached an old end, and only a read made a descriptor forget one.

**Fix.** A descriptor also forgets an old end when its own write ends there. And a size is no old end if the file cannot have ended in an append: if it is 0, or this mount's plain write made it.

**Cost.** Such a writer replaces the appends in its way, as on a local disk.

**Test.** `moved-append-stops-a-sequential-writer`.

**Attacked.** The case fails on 7c05b019 and holds now. So does an overwrite of a whole log, a byte at a time, after a move.
