# A stalled steward forgot a departed mount's loss

**Found by** a tester of the core.

**How it showed.** The mount that had lost writes was mounted again while the steward stalled, whose rename then published an empty file.

**Cause.** A steward took others' losses only from the mounts that joined as its term began.

**Fix.** It takes them at any time, unless they have ended in its term.

**Cost.** A mount that was away through a whole term can bring back a loss that `sync FILE` had ended, which then needs another.

**Test.** `stalled-steward-forgets-a-departed-mounts-loss`.
