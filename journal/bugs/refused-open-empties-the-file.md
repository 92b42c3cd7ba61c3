# A refused open emptied its file

**Found by** a tester who was checking the promises.

**How it showed.** An `open` with `O_TRUNC` that fails, because a Landlock sandbox forbids truncation or the file is a running program, has emptied the saved file all the same.

**Cause.** The OPEN stages the truncation, and the kernel makes those two checks only afterwards, in `handle_truncate`. Its RELEASE then committed what was staged.

**Fix.** Every descriptor that a program has had ends with a FLUSH. So a RELEASE without one takes the truncation back, if nothing else has been staged.

**What is left.** The writer's own mount shows the file as empty until that RELEASE has been served. The truncation stays if another descriptor is [rewriting the file](refused-open-empties-a-file-with-unsaved-writes.md), or if io_uring made the open. Doing without `FUSE_ATOMIC_O_TRUNC` would mend those, and has not been tried.

**Cost.** None.

**Test.** `refused-open-empties-the-file`.

**Since then.** This fix has been deleted, and what it left is mended: nothing is emptied [until the kernel has granted the open](../truncating-opens.md).
