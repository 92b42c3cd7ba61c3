# A steward's unmount forgets a sleeper's loss

**Found by** a tester of the fixes.

**How it showed.** The mount that had lost writes slept, the steward left, and a new mount's rename published the empty file.

**Cause.** [Only the steward stays awake](sleep-lets-a-rename-publish-an-emptied-file.md) for a loss.

**Fix.** A mount that falls asleep while it knows of a loss keeps a *vigil*, a link to the steward's mount. Before that mount unmounts it wakes such sleepers, and hands over to one. A sleeper also wakes if the link breaks, or is silent for 5 s.

**What failed.** Keeping the loser awake was built, but `ended-loss-comes-back-and-fails-a-saved-file` requires it to sleep. To store the losses would need a new level.

**Cost.** Such a sleeper gets one small message a second, and makes no request. The steward's unmount waits for it to join, for up to 5 s. After a steward's death the sleeper races any newcomer, which can rename the file if it is served first.

**Test.** `stewards-unmount-forgets-a-sleepers-loss`.
