# Root's swap of directories published a user's emptied file

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** Root's swap of two directories replaces a saved file with one that a kill has emptied, if the new file belongs to another user. No call of the swap fails.

**Cause.** A directory's rename heeded only the losses of files that its caller owned.

**Fix.** It heeds every file that its caller owns or may open, unless a directory on the way down bars the caller.

**Cost.** Whoever loses writes to a file that others can open bars their renames above it, until one of them syncs it.

**Test.** `roots-directory-swap-publishes-a-users-emptied-file`.

**Since withdrawn**, with its test, when [marks](../marks-of-unsaved-writes.md) replaced the register.
