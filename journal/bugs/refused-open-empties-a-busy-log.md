# A refused open emptied a busy log

**Found by** a tester of the earlier fixes to refused opens.

**How it showed.** A program appended a line to a saved log every millisecond, and Landlock refused another `open` of it with `O_TRUNC`. The saved lines were gone on every mount, and no call of the writer failed.

**Cause.** The OPEN staged the truncation. A write that came before its RELEASE kept that from being taken back.

**Fix.** Nothing is emptied [until the kernel has granted the open](../truncating-opens.md).

**Cost.** One more request for each such open.

**Test.** `refused-open-empties-a-busy-log`, and `only-an-opens-own-truncation-awaits-its-close` for what must stay as it was.
