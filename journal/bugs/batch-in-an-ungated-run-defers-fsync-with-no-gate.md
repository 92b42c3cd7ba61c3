# A batch in an ungated run deferred fsync

**Found by** an independent hunt through e47d27c6.

**How it showed.** `tarn run --defer-fsync` warned that every close would wait, and a batch below it had `fsync` succeed with the store down.

**Cause.** The daemon kept the run, since a copy of its descriptor stayed open, and took descent from its maker for membership.

**Fix.** A run that falls back is cancelled in the daemon first. Closing the descriptor would do too, but the wrapper's next one would count as an outsider's open directory, and slow every other run.

**Test.** `batch-in-an-ungated-run-defers-fsync-with-no-gate`.
