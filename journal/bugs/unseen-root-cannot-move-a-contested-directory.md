# Under a daemon in a container, root cannot move a directory whose owner is contested

**Found by** a tester of permissions and moved directories, attacking [an earlier fix](unseen-root-cannot-move-a-contested-file-in-sticky-directories.md). It is older than that fix.

**How it showed.** Another mount kept changing a directory's owner. Most of root's moves of it to another parent gave `ESTALE`, whether or not the parents were sticky.

**Cause.** Not traced. Since that fix such a call can take 0.3 s, and far fewer get through in a second. That is about as long as an inode is kept for a second try (`fuse/src/permissions/reservations.rs`),
so the directory may be let go while the second try still waits for its refresh.

**Test.** `unseen-root-cannot-move-a-contested-directory`. It holds if only the parents are contested, and under a daemon that sees its callers.
