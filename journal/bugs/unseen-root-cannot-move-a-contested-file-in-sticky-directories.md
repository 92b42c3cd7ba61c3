# Under a daemon that cannot see it, root's move between sticky directories fails if the file's owner keeps changing too

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](unseen-root-cannot-move-in-contested-sticky-directories.md).

**How it showed.** Another mount kept changing the owners of two sticky directories and of a file. About 40% of root's moves of that file between them gave `ESTALE`.

**Cause.** The directories were kept for the call's second try, but the file was not.

**Fix.** A call that is sent back, for whatever reason, keeps each inode over which it needs a right that cannot be seen. That is then referred to the kernel by the owner that it has once it is kept (`Check::end` in `fuse/src/permissions.rs`).
Keeping only a file that had itself sent the call back, and referring it by the owner that the call had read, still failed one move in six.

**Cost.** One more request to the steward for each such inode. Other mounts wait for it for about 40 ms, or 300 ms if no second try comes. No format or protocol changed.

**Test.** `unseen-root-cannot-move-a-contested-file-in-sticky-directories`. It holds if only the file or only the directories are contested, and under a daemon that sees its callers.

**Attacked.** With exchanges, three movers on one mount, and two or three contained mounts at once. None of about 5,000 moves failed, where up to three in five had, and no call on either side took over 0.11 s.
But [the move of a directory still fails](unseen-root-cannot-move-a-contested-directory.md).
