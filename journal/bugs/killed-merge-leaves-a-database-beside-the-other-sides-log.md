# Killed merge leaves a database beside the other side's log

**Found by** a lead of [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** After a kill between the renames of a database and its `-wal`, SQLite called it malformed.

**Cause.** Only the merge's lock kept programs from the mixture, and that ends with the process.

**Fix.** The database's path has [a placeholder](../safe-merges.md#databases) while its logs change.

**Test.** `killed-merge-leaves-a-database-beside-the-other-sides-log`.
