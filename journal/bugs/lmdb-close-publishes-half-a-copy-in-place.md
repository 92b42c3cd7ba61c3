# Closing an LMDB database committed other programs' files

**Found by** a developer who was working on related bugs, and first recorded in 5dfa53ed.

**How it showed.** A program was copying a database over a backup that it had opened with `O_RDWR` and emptied with `ftruncate`. Another closed an unrelated database, and half the copy was committed.

**Cause.** An unlock that finds no open data beside its lock file [committed every file that looked like LMDB's data](lmdb-data-outlasts-its-lock.md), unless it had been
[opened with `O_TRUNC`](lmdb-close-publishes-half-a-copy.md).

**Fix.** It commits only the unlocking process's own files, and none that has been emptied. LMDB reads the header of its data on opening it, and a READ names its process as a lock does, even
to a daemon in another pid namespace.

**Cost.** One lookup in a table for each read at offset 0.

**Test.** `lmdb-close-publishes-half-a-copy-in-place`.

**Attacked.** LMDB itself was run with five sets of flags, `MDB_WRITEMAP` among them, on new and old databases, with each arrangement of links, also under a daemon in another pid namespace. The next mount found the key in all 80 runs.
