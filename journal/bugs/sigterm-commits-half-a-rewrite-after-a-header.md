# SIGTERM committed half a rewrite after a header

**Found by** a tester of the fixes to the guards.

**How it showed.** A program rewrites a table, truncating it to its first line. SIGTERM now commits the broken-off half, and the saved rows are gone.

**Cause.** It is a regression. [An earlier fix](sigterm-drops-writes-after-an-ftruncate.md) counted only an emptied file as being rewritten.

**Fix.** Any truncation that removes saved bytes counts.

**Cost.** None.

**Test.** `sigterm-commits-half-a-rewrite-after-a-header`.
