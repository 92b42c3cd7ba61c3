# SIGTERM dropped the writes after an `ftruncate`

**Found by** a tester who was checking the promises.

**How it showed.** SIGTERM throws away a program's accepted writes if it has extended or trimmed the file with `ftruncate`, although it is not rewriting it.

**Cause.** `is_abandoned` took any truncation for the start of a rewrite.

**Fix.** Only a file that has been emptied counts, as the manual says.

**Cost.** None.

**Test.** `sigterm-drops-writes-after-an-ftruncate`.
