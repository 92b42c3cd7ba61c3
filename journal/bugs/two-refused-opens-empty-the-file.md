# Two refused opens emptied their file

**Found by** a tester of the fixes to the guards.

**How it showed.** Two sandboxed programs try to open a saved file with `O_TRUNC` at the same time. Landlock refuses both, and the file is empty on every mount.

**Cause.** [A refused open](refused-open-empties-the-file.md) took nothing back while another handle had a share in the truncation, and so committed it.

**Fix.** It gives up its share instead, and the last one discards the truncation.

**Cost.** None.

**Test.** `two-refused-opens-empty-the-file`.

**Since then.** This fix has been deleted, and what it left is mended: nothing is emptied [until the kernel has granted the open](../truncating-opens.md).
