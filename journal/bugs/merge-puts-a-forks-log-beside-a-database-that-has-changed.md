# Merge puts a forks log beside a database that has changed

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** `tarn merge` exits with 0 and corrupts a SQLite database to which a short program in the target commits during the merge.

**Cause.** No step was conditional on a database that stays.

**Fix.** The merge locks it, and checks its stamp, before it changes the files beside it.

**Test.** `merge-puts-a-forks-log-beside-a-database-that-has-changed`.
