# One user's lost store barred another's rename

**Found by** a tester of the clients.

**How it showed.** After one user's store past the quota in a private file, the owner of any directory above it gets EIO from every rename, and cannot clear it.

**Cause.** A directory's rename failed for any incomplete file beneath it, even one that its caller could not see, sync or remove.

**Fix.** Only the files that the caller owns count.

**Cost.** A directory's rename no longer fails for a file that its caller has written but does not own. The file's own rename does.

**Test.** `one-users-lost-store-bars-anothers-rename`.
