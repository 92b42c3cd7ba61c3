# A refused `stat` has a saved file started afresh

**Found by** a tester of the clients. It was caused by [the refusal of a loser's looks](../programs-that-outlive-their-writes.md), and f13bc70f does not have it.

**How it showed.** A kill lost a forked worker's append. Its parent asked whether the file existed, heard that it did not, and emptied it. In another program SQLite overlooked a hot journal, read half of a transaction, and destroyed the journal.

**Cause.** That program's `stat` gave `EIO`, which `os.path.exists`, `test -e` and SQLite's `unixAccess` all take to mean that there is no such file.

**A fix that was undone.** A program that had been refused a `stat` by name counted as *misled*, and neither it nor its descendants could then begin a change on that mount, or read a SQLite database.
Both cases held. But the program still believed that the file was missing, and within minutes a tester had it replaced [by a background job](refused-stat-lets-a-background-job-start-a-file-afresh.md). The bar also stopped programs that had understood the error.
To refuse only a truncation was rejected, since the program can also rename over the file or clear its directory.

**Fix: that refusal is withdrawn.** A `stat` by name is answered, as f13bc70f answers it. Reads, seeks and `fstat` still fail, and nobody takes those for a missing file.

**Cost.** [An old wrong answer](restart-shows-a-server-its-old-size-by-name.md) came back, as the lesser bug, until that `stat` was [given the written size](../programs-that-outlive-their-writes.md#which-calls-are-refused).

**Tests.** `refused-stat-has-a-saved-file-started-afresh`, `refused-stat-hides-a-hot-journal` and `refused-stat-lets-a-background-job-start-a-file-afresh`.
