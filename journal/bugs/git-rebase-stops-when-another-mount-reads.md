# `git rebase` stops when another mount reads the files

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** Beside `grep -r` on another mount, a rebase stopped with "Your local changes would be overwritten by merge", with no fault and no edit. Beside the same search on its own mount, it went through.

**Cause.** This is what [the earlier fix](git-rebase-stops-when-another-mount-looks.md) left. git records a new file's `fstat` before it closes it, and the commit moves the times if the empty file has been
opened for reading (`write_record` in `fs/src/commit/record.rs`). A file of over 4 MiB is uploaded first, so its new time often falls in a later second, which git takes for an edit.

**Test.** `git-rebase-stops-when-another-mount-reads`, which is expected to fail.
