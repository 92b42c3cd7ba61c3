# `make` missed a late change whose times cannot be moved

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in d3f39ebc.

**How it showed.** A directory was renamed into place, a link was swapped, or a file arrived with a chosen time, and the mount stalled. Another built
from the old source. After the resumption `make` had nothing to do.

**Cause.** A redo dates afresh only a single file whose time came from the clock. These changes put older times in place.

**Fix.** Such a rename is never late: it returns only once it is stored. That is any rename of something that a redo could not date afresh, to a name that is taken or whose removal is not yet stored.
Moving a chosen time would break `rsync`, and calling it a conflict would lapse a mount for a mere read (`resumed-save-keeps-a-chosen-time`).

**Tried, and undone.** For a directory or a link, the redo walked the new tree, and dated afresh each file whose namesake in the old one had been read, if its time came from the clock.
That cured those two parts of the case. But Tarn cannot tell a source from an output. An output that was only read, or run, then looked newer than its source, and `make` missed a build that it
makes today. So it traded one wrong answer for the same one, and moved the times of files that nobody had written.

**Cost.** One PUT's time for each such rename, as for each file that `rsync -t` replaces, and each `ln -sfn`. Editors' saves and renames to new names do not wait, and nothing does under `--async-close`.

**Links that are made anew.** A `symlink` or `link` to a name whose removal is not yet stored now waits in the same way (`make-misses-a-link-that-is-made-anew`, `make-misses-a-hard-link-that-is-made-anew`).
Programs use those pairs as locks, and each turn at such a lock now costs one PUT's time.

**A call that gives way.** One that is [in the way of a directory's move](slow-rename-leaves-a-lock-behind.md) cannot wait for the store. It now offers its batch to the steward, and waits up to 0.1 s for an answer
(`make-misses-a-swap-that-gave-way`). That does not cover the steward's own mount (`make-misses-a-stewards-swap-that-gave-way`, which is expected to fail), one that is cut off, or over 256 KiB of unsaved changes.
Calling such a change a conflict, if its old name has been read, would cover them all. A prototype made the steward's case hold, and was dropped, since a mount then loses all its unsaved work for a mere read (`resumed-save-keeps-a-chosen-time` failed).

**Test.** `make-misses-old-times-put-in-place`, and `resumed-move-keeps-an-old-output-old` for what the first attempt broke. The cases that need such a rename to be lost now defer their closes.

**Attacked.** Three mounts swapped links, files and directories in two watched directories for 20 s, and no call took over 0.4 s. With a store of 50 ms, git, `npm ci`, `cargo build` and `sed -i` took no longer.
An `rsync -a` that replaced 30 files took 4.9 s instead of 3.4 s, and 1.8 s instead of 0.2 s under `tarn batch`, which does not defer this wait. The kernel holds its locks throughout. So if the store
refuses every segment but takes the head, listings of both directories, and other moves between directories, wait with the rename for up to 40 s (`waiting-rename-holds-up-listings`, which is expected to fail).

**Attacked again.** As for links that are made anew: a rename to a name that had just been removed holds, and so does a swap of a directory in two renames. A `link` that waits does not hold up another mount's write or `chown` of its file, nor leave a mapping stale.
A link [in a directory that is made anew](make-misses-a-link-in-a-remade-directory.md) is still missed, and a call behind a `link` could [outwait its deadline](call-behind-a-link-outwaits-deadline.md).
