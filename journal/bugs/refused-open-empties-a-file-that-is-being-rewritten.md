# A refused open emptied a file that was being rewritten

**Found by** the author of an earlier fix to refused opens.

**How it showed.** The rewriter's `fsync` and `close` succeeded, and the file was empty.

**Cause.** The OPEN's truncation replaced the staged bytes, which the RELEASE could not bring back.

**Fix.** Nothing is emptied [until the kernel has granted the open](../truncating-opens.md).

**Cost.** One more request for each such open.

**Test.** `refused-open-empties-a-file-that-is-being-rewritten`.
