# An upgrade hid a watched directory's removal

**Found by** a tester of the clients.

**How it showed.** Another mount removed or moved a watched directory in the second before an upgrade, and its watch got no event.

**Cause.** The heir's first table of names already held that batch. So applying it found no old entry, and reported the removal of an unknown file.

**Fix.** The watched inodes' own names are left to the heir, beside the names in watched directories. It takes its first table back to all those before it applies a batch.

**Cost.** One more entry in the estate for each watched inode whose directory is not watched.

**Test.** `upgrade-hides-a-watched-directorys-removal`.
