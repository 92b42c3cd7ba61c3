# A steward's unmount forgets a sleeper's loss

**Found by** a tester of the fixes.

**How it showed.** The mount that had lost writes slept, the steward left, and a new mount's rename published the empty file.

**Cause.** [Only the steward stays awake](sleep-lets-a-rename-publish-an-emptied-file.md) for a loss.

**Still open.** Keeping the loser awake was built, but `ended-loss-comes-back-and-fails-a-saved-file` requires it to sleep.

**Test.** `stewards-unmount-forgets-a-sleepers-loss`.
