# Closing one LMDB database published half a copy of another

**Found by** a developer who was working on related bugs, and first recorded in aba01583.

**How it showed.** A program was copying a database over a backup that it had opened with `O_RDWR` and `O_TRUNC`. Another program on that mount closed an
unrelated database, and other mounts then saw the first part of the copy in place of the old backup.

**Cause.** An unlock that finds no open data beside its lock file [commits every file that looks like LMDB's data](lmdb-data-outlasts-its-lock.md).
That is so at every ordinary `mdb_env_close`, which closes the data first.

**Fix.** It passes over handles that were opened with `O_TRUNC`, which LMDB never uses.

**Cost.** None. A copy that is written in place, or after an `ftruncate`, can still be committed early in this way.

**Test.** `lmdb-close-publishes-half-a-copy`.

**Attacked.** A copy after `ftruncate` stays whole if it was opened with `O_WRONLY`. With `O_RDWR` it did not, [until a later fix](lmdb-close-publishes-half-a-copy-in-place.md).
