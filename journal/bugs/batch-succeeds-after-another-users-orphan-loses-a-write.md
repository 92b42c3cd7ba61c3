# A batch succeeded after another user's orphan had lost a write

**Found by** a tester of the fixes to the guards.

**How it showed.** Root's batch starts a worker as another user, which detaches from its parent, and waits for it. A kill loses the worker's write, and the status is 0.

**Cause.** It is a regression, from [the check of a member's user](another-user-fails-a-run.md). Such an orphan had neither the maker's user nor its ancestry.

**Fix.** `tarn batch` is a subreaper, so orphans stay its descendants, and it answers for them.

**Cost.** None.

**Test.** `batch-succeeds-after-another-users-orphan-loses-a-write`.
