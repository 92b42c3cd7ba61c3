# A failed restore publishes half a rewrite

**Found by** a tester of the fixes. **A fix caused it.**

**How it showed.** A restore failed for a damaged file with a name elsewhere, and another mount then read half of a healthy file's rewrite.

**Cause.** [It had linked every file](restore-cannot-replace-a-file-that-lost-writes.md) to find the damaged ones, and a link commits. With `fs.protected_hardlinks` it also took another user's damaged file for sound.

**Fix.** It links only the files that have a name outside the tree, and syncs the rest once none of those is barred. Such a file's own half-done rewrite is still committed.

**Tests.** `failed-restore-publishes-half-a-rewrite` and `restore-cannot-replace-anothers-lost-file`.
