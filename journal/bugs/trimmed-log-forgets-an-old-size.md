# Trimming a log makes a mount forget an old size (open)

**Found by** a tester of how files are written and read, in an attack on [the fix for a mount's own commits](own-commit-forgets-an-old-size.md). It is not a regression.

**How it showed.** A program sought to the end of a log. A torn last record was cut off, and before or after that another mount's close moved the appends. The program's write then landed in a closed record, with no error.

**Cause.** Any truncation voids all the sizes that have been shown, even those below the cut. But the appends that it leaves can have moved, or can still move.

**Test.** `trimmed-log-forgets-an-old-size`, which is expected to fail.
