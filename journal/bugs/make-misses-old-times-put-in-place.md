# `make` missed a late change whose times cannot be moved

**How it showed.** A directory was renamed into place, a link was swapped, or a file arrived with a chosen time, and the mount stalled. Another built
from the old source. After the resumption `make` had nothing to do.

**Cause.** A redo dates afresh only a single file whose time came from the clock. These changes put older times in place.

**Fix.** Such a rename is never late: it returns only once it is stored. That is any rename of something that a redo could not date afresh, to a name that is taken or whose removal is not yet stored.
Moving a chosen time would break `rsync`, and calling it a conflict would lapse a mount for a mere read (`resumed-save-keeps-a-chosen-time`).

**Tried, and undone.** For a directory or a link, the redo walked the new tree, and dated afresh each file whose namesake in the old one had been read, if its time came from the clock.
That cured those two parts of the case. But Tarn cannot tell a source from an output. An output that was only read, or run, then looked newer than its source, and `make` missed a build that it
makes today. So it traded one wrong answer for the same one, and moved the times of files that nobody had written.

**Cost.** One PUT's time for each such rename, as for each file that `rsync -t` replaces, and each `ln -sfn`. Editors' saves and renames to new names do not wait, and nothing does under `--async-close`.

**Still open.** A `symlink` or `link` after an `unlink` does not wait (`make-misses-a-link-that-is-made-anew`, which is expected to fail). Programs use those pairs as locks, many times a second.

**Test.** `make-misses-old-times-put-in-place`, and `resumed-move-keeps-an-old-output-old` for what the first attempt broke. The cases that need such a rename to be lost now defer their closes.
