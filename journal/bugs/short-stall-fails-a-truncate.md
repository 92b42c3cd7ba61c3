# A short stall failed a truncate

**Found by** a tester who was checking the promises.

**How it showed.** A cut of a few seconds that catches a `truncate` of a log fails it with EIO, if another mount appends meanwhile. The next program's fsync there fails too, though nothing accepted was lost.

**Cause.** The call stages a truncation and commits it. The suspension voided that commit, and the second one met a conflict, which was recorded as a loss.

**Fix.** A conflict that takes only the change of a `truncate` which has yet to return is no loss. The call stages it again.

**Cost.** None.

**Test.** `short-stall-fails-a-truncate`.
