# Merge replaces a database that is opened meanwhile

**Found by** the developer of [the new design](../safe-merges.md), while writing it.

**How it showed.** A server opened a database in WAL mode and committed while a merge was on its way. The merge exited with 0, and SQLite called the database malformed.

**Cause.** The commit was in a new `-wal` file, and the database's own file was unchanged.

**Fix.** The daemon refuses to move a database on which SQLite holds a lock, and the files beside it go only after it.

**Test.** `merge-replaces-a-database-that-is-opened-meanwhile`.
