# LMDB lost committed keys when two mounts wrote to it

**Found by** the first hunt, at ae38934.

**How it showed.** Two mounts wrote to one database. Every transaction succeeded, and keys went missing or the database was
corrupt.

**Cause.** LMDB keeps its writers' mutex and its latest transaction id in a shared mapping of its lock file, and machines share no
memory.

**Fix.** Every process holds a lock on byte 0 of that file. The first takes it exclusively, sets the file up and then shares it,
at which point the mount now commits the mapped stores. Anybody else's shared lock is refused with `EBUSY` unless this mount was
the last to write the file. (Going by who else holds the lock let two mounts refuse each other.) The file is known by LMDB's
magic number, so other programs' files keep ordinary locks. Giving
up the lock first commits the database, which an exiting process closes only afterwards.

**Cost.** `mdb_env_open` fails on a second mount while the first has the database open, even for a reader, and costs one more
commit. Nothing can be done for `MDB_NOLOCK`.

**Test.** `lmdb-two-mounts`, `lmdb-taken-in-turns`, and `lmdb-handed-between-mounts` for the moments at which the last user
leaves.

**Attacked.** A holder that stalls and wakes, with and without `--rejoin` (`lmdb-holder-stalls`), a lock file with a second hard link, and fresh, linked, renamed and copied directories lost nothing. A lock file that is a symbolic link [did](lmdb-lock-file-is-a-link.md).
