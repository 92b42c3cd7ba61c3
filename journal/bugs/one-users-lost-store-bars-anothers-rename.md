# One user's lost store barred another's rename

**Found by** a tester of the clients.

**How it showed.** After one user's store past the quota in a private file, the owner of any directory above it gets EIO from every rename, and cannot clear it.

**Cause.** A directory's rename failed for any incomplete file beneath it, even one that its caller could not see, sync or remove.

**Fix.** Only the files that the caller could sync count. At first only its own did, [which was too few](roots-directory-swap-publishes-a-users-emptied-file.md).

**Cost.** A directory's rename no longer fails for a file that its caller cannot open. The file's own rename does.

**Test.** `one-users-lost-store-bars-anothers-rename`.
