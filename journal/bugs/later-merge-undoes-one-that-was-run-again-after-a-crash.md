# Later merge undoes one that was run again after a crash

**Found by** an independent hunt through e47d27c6.

**How it showed.** A worker vanishes during a merge, and another runs it again with success. Any later merge then silently takes parts of it back.

**Cause.** Its private directory was settled long after another merge had finished the job.

**Fix.** A private directory never holds a save, so an abandoned one is only removed. See [the design](../safe-merges.md).

**Test.** `later-merge-undoes-one-that-was-run-again-after-a-crash`.
