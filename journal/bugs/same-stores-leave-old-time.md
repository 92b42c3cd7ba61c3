# Stores that changed no byte left the file's old time

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** A program wrote an output through a mapping, with the bytes that it had already. Its time stayed, so `make` would run
that program for ever.

**Cause.** Since [only changed bytes count as stores](mapping-overwrites-other-mounts-bytes.md), nothing was staged.

**Fix.** A write-back without stores stages a change of the times, if nothing else is staged.

**Cost.** Such an `msync` or close commits, as it did before there were twins.

**Test.** `same-stores-leave-old-time`.

**Attacked.** Another mount truncated, rewrote or appended to the file while such a change was staged. No call failed, and its bytes stayed. A time
that is set between a store and its write-back is replaced, as it was before this fix.
