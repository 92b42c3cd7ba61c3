# One side of an exchange got no MOVE_SELF

**Found by** a tester of real programs.

**How it showed.** After another mount's `RENAME_EXCHANGE`, only one of the two inodes' watches got `MOVE_SELF`.

**Cause.** A cycle of renames has no order in which each target is free, so one is replayed as a removal and a creation.

**Fix.** Such a file is told by itself. Such a directory is renamed into limbo in place of the removal, and comes back as it is next used. Its parent hears a `MOVED_FROM` with no partner, and then the `CREATE`.
Replaying a real exchange was rejected. A batch does not tell it from three renames, and its events read as a move there and back.

**Cost.** None.

**Test.** `one-side-of-an-exchange-gets-no-move-self`.
