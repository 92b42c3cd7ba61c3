# Taking back a killed `write` took a mapping's stores with it

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** While one program was in a large `write`, another stored through a mapping of that range. The first was killed, and the
stores were gone, though `msync` succeeded.

**Cause.** Every write within the call's range was taken for one of its pieces, write-backs too.

**Fix.** The savepoint leaves the stores out of what it would take back (`Staged::keep_stores`).

**Cost.** Beyond [a bound](killed-write-beside-many-stores-is-torn.md) the savepoint was given up, and the killed call torn. [That has been mended](store-over-a-killed-write-is-saved-in-part.md).

**Test.** `killed-write-takes-mapped-stores`, and `stalled-write-takes-a-store`, which has no race.

**Attacked.** Stores in the part that a stalled call had written, and in the part that it never reached, were both kept. So was the call, beside 2 MiB of them.
