# Under a daemon that cannot see it, root's move between sticky directories fails if the file's owner keeps changing too

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](unseen-root-cannot-move-in-contested-sticky-directories.md).

**How it showed.** Another mount kept changing the owners of two sticky directories and of a file. About 40% of root's moves of that file between them gave `ESTALE`.

**Cause.** By reading: `Check::require_at` (`fuse/src/permissions.rs`) keeps the directories for the second try, but not the file.

**Test.** `unseen-root-cannot-move-a-contested-file-in-sticky-directories`. It holds if only the file or only the directories are contested, and under a daemon that sees its callers.
