# A large undo stopped the history

**Found by** a tester of the fixes to cleanup. It was new in 6b2bfe45.

**How it showed.** After a rollback whose undo exceeded the history's limit, later points were dropped within seconds. Their times then gave the tree that had been undone.

**Cause.** The thinning spared the undo, but counted its bytes against the limit, which left no room for another point.

**Fix.** The limit applies to what the other points need beyond the undo.

**Cost.** For the undo's day, the history can take the limit plus the undo, where it took the larger of the two.

**Test.** `large-undo-stops-the-history`, and `an_undo_of_any_size_leaves_the_whole_limit_to_the_other_points`.
