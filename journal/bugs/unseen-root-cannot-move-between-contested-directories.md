# Under a daemon that could not see it, root's `rename` and `link` lost races with a `chown` of their other inode

**Found by** a developer who was working on related bugs, and first recorded in 95421bbe.

**How it showed.** Another mount kept changing the owners of two directories, or of a directory and a file. One in twenty of root's moves from one to the other gave `ESTALE`, and a third of its links.

**Cause.** Only [the inode that a call was sent back over](unseen-root-cannot-make-names-in-a-contested-directory.md) was kept for the second try. That try then met a change of the other one.

**Fix.** A call that is sent back over one of the inodes that it names keeps both, and the kernel is given the attributes of both (`Check::end` in `fuse/src/permissions.rs`).

**Cost.** One more request to the steward for such a call. If no second try comes, other mounts wait about 300 ms for the second inode too. No format or protocol changed.

**Test.** `unseen-root-cannot-move-between-contested-directories`.

**Attacked.** With a rival for each inode, two mounts moving in opposite directions, `RENAME_EXCHANGE`, a directory moved, a move into a subdirectory, links from two mounts, and a link beside a move or beside writes to its file.
No call failed, and none took over 50 ms. A move of a user's file between *sticky* directories can still give `ESTALE`, as it could before, since it is sent back over that file
([fixed since](unseen-root-cannot-move-in-contested-sticky-directories.md)).
