# Merge corrupts a database whose name ends in journal

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** `tarn merge` finds no conflict and corrupts a database that both sides have changed, if its own name ends in `-journal`, `-wal` or `-shm`.

**Cause.** Such a name was taken only for that of a file beside another database.

**Fix.** It is tried as both.

**Test.** `merge-corrupts-a-database-whose-name-ends-in-journal`.
