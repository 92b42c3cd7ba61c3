# `make` misses a file in a directory that was made for one moved aside

**Found by** a tester of [the fix for remade directories](make-misses-a-file-in-a-remade-directory.md).

**How it showed.** A mount ran the like of `mv tree old; mkdir tree`, saved a new source in `tree`, and stalled in its close. Another built from the old source, and its output then looked up to date for good. So it did where the directory took the place of a link, with deferred closes.

**Cause.** `Meanwhile::as_others_know` finds the old directory, but `stale_names` has only the names that a lost change has touched. The old source keeps its name, so nothing connects the read of it with the new file. The bug is older than that fix.

**Test.** `make-misses-a-file-in-a-directory-made-for-one-moved-aside`. If the old tree is removed instead, it holds.
