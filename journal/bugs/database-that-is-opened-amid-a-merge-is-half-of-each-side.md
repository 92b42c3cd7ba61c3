# Database that is opened amid a merge is half of each side

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** A program that only reads a SQLite database during `tarn merge` corrupts it, since the merge replaces `db` long before its `-wal`.

**Cause.** The files beside a database went after all other steps, and nothing kept SQLite out. The new design had made that window longer.

**Fix.** They follow it at once, while the merge holds a lock on its copy.

**Test.** `database-that-is-opened-amid-a-merge-is-half-of-each-side`.
