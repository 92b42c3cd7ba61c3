# Merge by way of a third volume undoes a removal

**Found by** the developer of [the new design](../safe-merges.md), while writing it.

**How it showed.** A fork's secret reached its parent and its sibling. The parent removed it, and merging the sibling brought it back with status 0.

**Cause.** A pair's record knew nothing of other pairs' merges.

**Fix.** Each merge marks its paths under every fork between its two volumes, and a marked path's base is unknown.

**Test.** `merge-by-way-of-a-third-volume-undoes-a-removal`.
