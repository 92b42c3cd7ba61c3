# `make` missed a file in a directory that was made for one moved aside

**Found by** a tester of [the fix for remade directories](make-misses-a-file-in-a-remade-directory.md).

**How it showed.** A mount ran the like of `mv tree old; mkdir tree`, saved a new source in `tree`, and stalled in its close. Another built from the old source, and its output then looked up to date for good. So it did where the directory took the place of a link, with deferred closes.

**Cause.** `Meanwhile::as_others_know` finds the old directory, but `stale_names` has only the names that a lost change has touched. The old source keeps its name, so nothing connects the read of it with the new file. The bug is older than that fix.

**Fix.** For each name that it gives in such a directory, the redo looks up its *namesake* in the old one (`Meanwhile::namesakes`). A file is dated afresh if its namesake has been read, and a directory
stands in for its namesake, so this goes to any depth. A link that has been read is followed, in the tree as the redo has left it so far.

**Cost.** One lookup for each such name, in a redo alone. An output whose namesake was only read is now dated afresh too, as it is when the old tree is removed.

**Test.** `make-misses-a-file-in-a-directory-made-for-one-moved-aside` and `make-misses-a-file-in-a-tree-that-replaces-another`. The second has links, deeper trees, and the files that must keep their times.

**Attacked.** With links that loop, dangle, lead to a file or out of the volume, a chain of links, a link inside the old tree, and a save by rename into a directory that was renamed into place. All hold.
Of 600 files with namesakes in a tree of 9,000, just the 30 whose namesakes were read were dated afresh. If the steward left meanwhile, all 600 were.
It brought two regressions: [`make` can miss an edit behind an output](make-misses-an-edit-behind-an-output-whose-namesake-was-read.md) that is now dated afresh, and [two stalls can lapse the mount](two-stalls-lapse-over-a-links-old-target.md).
The tester advised keeping it, since each takes more coincidences than the bug that it cures.
