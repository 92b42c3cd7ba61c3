# One side of an exchange got no MOVE_SELF

**Found by** a tester of real programs.

**How it showed.** After another mount's `RENAME_EXCHANGE`, only one of the two inodes' watches got `MOVE_SELF`.

**Cause.** A cycle of renames has no order in which each target is free, so one is replayed as a removal and a creation.

**Fix.** Such a file is told by itself. A directory is renamed within [a limbo in its own parent](../limbo.md), and comes back. Leaving it in the root's [broke its paths](exchange-puts-a-watched-directory-outside-its-bind-mount.md), and was undone.
Replaying a real exchange was rejected. A batch does not tell it from three renames, and its events read as a move there and back.

**Cost.** None.

**Test.** `one-side-of-an-exchange-gets-no-move-self`.
