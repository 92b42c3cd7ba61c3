# `copy_file_range` stopped before bytes that an unlock had committed

**Found by** the first hunt, at ae38934.

**How it showed.** One mount appended under a lock and unlocked. Another copied the file through an open descriptor, and got a short copy
with no error.

**Cause.** The kernel cuts the request at its own size, which an alert raises. Only a close or an fsync waited for the alert.

**Fix.** Giving up a lock, or making it shared, waits for the alert too, after the lock has gone (`Mount::await_alerts`). A log's own
commit still does not.

**Cost.** An unlock that commits a file which is not private waits for a round.

**Test.** `copy-stops-short-after-unlock`.

**Attacked.** With `rename` and `link` in place of the unlock. [Both stopped short](copy-stops-short-after-rename.md), which is fixed.
