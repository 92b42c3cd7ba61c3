# `make` misses a late change whose times cannot be moved (open)

**How it showed.** A directory was renamed into place, a link was swapped, or a file arrived with a chosen time, and the mount stalled. Another built
from the old source. After the resumption `make` had nothing to do.

**Cause.** A redo dates afresh only a single file whose time came from the clock. These changes put older times in place.

**Fix.** None. Moving a chosen time breaks `rsync` and every cache that compares times, and a directory or a link stands for any number of files. What is left is to
call it a conflict. But Tarn cannot tell a build from an editor or a backup that only read the file, so a mere read would lapse the mount and lose all its unsaved
changes; `resumed-save-keeps-a-chosen-time` requires that it does not. A conflict only if the process that read the file went on to write another
would miss a compiler, which reads in one process and writes in the next, and would add a cause of lapses to those that are promised.

**Tried, and undone.** For a directory or a link, the redo walked the new tree, and dated afresh each file whose namesake in the old one had been read, if its time came from the clock.
That cured those two parts of the case. But Tarn cannot tell a source from an output. An output that was only read, or run, then looked newer than its source, and `make` missed a build that it
makes today. So it traded one wrong answer for the same one, and moved the times of files that nobody had written.

**Cost.** None.

**Test.** `make-misses-old-times-put-in-place`, which is expected to fail, and `resumed-move-keeps-an-old-output-old` for what that attempt broke.
