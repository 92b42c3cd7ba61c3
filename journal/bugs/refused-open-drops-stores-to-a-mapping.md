# A refused open dropped a mapping's stores

**Found by** a tester of the earlier fixes to refused opens.

**How it showed.** The mapper's `msync`, `fsync` and `close` succeeded, and its stores were gone.

**Cause.** Both the daemon and the kernel dropped the file's dirty pages at the OPEN, before Landlock was asked.

**Fix.** Nothing is emptied [until the kernel has granted the open](../truncating-opens.md).

**Cost.** One more request for each such open.

**Test.** `refused-open-drops-stores-to-a-mapping`.
