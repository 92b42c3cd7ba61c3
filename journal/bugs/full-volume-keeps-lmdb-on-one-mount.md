# On a full volume, an idle LMDB database could be opened only where it was last used

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 032ab078.

**How it showed.** With the quota used up, `mdb_env_open` gave `EBUSY` on any other mount, even to read. ae38934 opened it.

**Cause.** A process is admitted only if [its mount wrote the lock file's start](idle-lmdb-cannot-be-opened-again.md). That file has a hole, and in such a file every write counted as growth.
So the stores that set it up were refused, and so was the daemon's own write.

**Fix.** A write that lies wholly on committed bytes needs no room, in a file with holes as in any other (`is_over_data`). It is still charged until its commit, and gives its file no room to grow.
That does not hold once a truncation or a hole is staged, which has freed room.

**Cost.** A look at the fragments beneath a write that would otherwise be refused.

**Test.** `full-volume-keeps-lmdb-on-one-mount`.

**Attacked.** On a full volume, overwrites that were followed by appends, writes into holes, a mapping's stores, a hole or an unlink gained no room.
If another mount truncates or punches the file while the overwrite is staged, and takes the room, the volume goes over its quota, as it already did for a file without holes.
Six such rounds never took it beyond twice its limit.
