# A mount's first watches missed a move or a removal

**Found by** a tester of the clients. It is in f13bc70f too.

**How it showed.** `MOVED_TO`, `MOVE_SELF` and `DELETE_SELF` never came for what another mount did just after the watches were added.

**Cause.** The first table of names is read only once a watch has been found, and so held those batches already. A batch does not say which inode has left a name.

**Fix.** Every mount remembers what other mounts' latest batches have replaced (`coordination/src/mount/undo.rs`): the value itself if it was in memory, or else the index that has it.
The table is taken back to that before each batch is applied. A batch that has been forgotten counts as a gap.
Asking where the kernel has each watched inode was not built, since it cannot pair the names of a file that is not watched.

**Cost.** A mount keeps up to 16,384 keys with their earlier values, and two replaced indexes. Each name or attribute that another mount changes costs one more lookup in memory. Neither was measured.

**Test.** `first-watch-misses-a-move-or-a-removal`.
