# An unlock succeeded though its file had lost the work

**Found by** a tester of the core.

**How it showed.** An unlock succeeds and hands the lock on although the quota refused the stores made under it, or a kill lost another descriptor's writes.

**Cause.** It committed what was staged, and never consulted the record of losses.

**Fix.** The lock goes, but the call fails, if the file has an unreported loss from while the lock was held.

**Cost.** None.

**Test.** `unlock-succeeds-though-its-file-lost-the-work`.
