# A refused `stat` lets a background job start a file afresh

**Found by** a tester of the fixes. It is what [the bar on misled programs](refused-stat-has-a-saved-file-started-afresh.md) left of a bug that f13bc70f does not have.

**How it showed.** A program that had lost writes took a refused `stat` for a missing file, and ran `cp template ledger` in the background. That replaced the saved file.

**Cause.** The bar followed parents, and ended with the program. An orphan has no such parent.

**Fix.** The bar is gone, and so is the refusal of a `stat` by name.

**Test.** `refused-stat-lets-a-background-job-start-a-file-afresh`.
