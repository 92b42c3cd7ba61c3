# SIGTERM dropped the writes after an `ftruncate`

**Found by** a tester who was checking the promises.

**How it showed.** SIGTERM throws away a program's accepted writes if it has extended or trimmed the file with `ftruncate`, although it is not rewriting it.

**Cause.** `is_abandoned` took any truncation for the start of a rewrite.

**Fix.** Only one that removes saved bytes counts. Counting only an emptied file was tried first, and [lost a table's rows](sigterm-commits-half-a-rewrite-after-a-header.md). So a trim cannot be told from a rewrite, and is still dropped.

**Cost.** None.

**Test.** `sigterm-drops-writes-after-an-ftruncate`.
