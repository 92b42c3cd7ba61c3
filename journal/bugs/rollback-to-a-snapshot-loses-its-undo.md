# A rollback to a snapshot lost its undo

**Found by** a tester of cleanup, at f13bc70f.

**How it showed.** With no fault, on a volume whose history was near its limit. The next mount dropped every point, and the undo last.

**Cause.** The rollback forgot every retained pack that was older than the snapshot. They were found again as leaks, and so seemed to be needed by the undo. Thinning for room spared no point.

**Fix.** The rollback forgets only what its target uses. An undo is never dropped within its day, and what it needs is no reason to drop another point. The history can therefore exceed its limit for that day.

**Test.** `rollback-to-a-snapshot-loses-its-undo`. `an_undo_that_is_owed_outlasts_the_limit_and_the_window_but_not_a_purge` tests the thinning alone.
