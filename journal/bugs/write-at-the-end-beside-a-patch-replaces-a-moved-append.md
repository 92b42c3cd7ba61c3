# A write at the end, beside a patch, replaces a moved append (open)

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** With no fault. C had an uncommitted write of 10 bytes in an empty file. A appended 20 and closed. B wrote 3 bytes at the size that it saw, and 4 inside the record. C's close moved the record by 10.
B's close succeeded, and its 3 bytes replaced some of the record. A write that begins inside the record and runs past its end does the same.

**Cause.** B's overwrite makes the record's chunk known to its baseline. `Baseline::arrivals` leaves known chunks out wherever they now lie, so nothing seems to be in the way of the write at the old end.

**Test.** `write-at-the-end-beside-a-patch-replaces-a-moved-append`, which is expected to fail. Without the overwrite, B's close is refused and the record stays whole.
