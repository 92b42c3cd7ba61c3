# A change that was made again took a link that had been written through, or a file that was locked

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in d3f39ebc.

**How it showed.** A mount swapped a symbolic link and stalled. Another wrote and closed a file through the old link, and after the resumption
it was not at that path. Or the mount removed a lock file, another locked it as flock(1) does, and after the resumption a third program got the same lock.

**Cause.** Only an open for writing tied a program to a name. Neither of these opens the inode of that name for writing.

**Fix.** Following a link is reported as a read. A redo that takes a name from a link that has been followed resolves its target, and conflicts if that has been written, or
anything below it. One that takes a name from a file that has been opened conflicts if another mount has a lock on it at that moment (`mount/redo/ties.rs`).

**Cost.** Those conflicts lapse the mount that resumes, also if the link was only read and its target was written by another path. The redo takes a few more leases.

**Test.** `resumed-swap-takes-a-later-file`, `resumed-removal-takes-a-held-lock`.

**Attacked.** With locks below a moved directory and on a file that was opened before the stall, which got two holders. A link that was only read, and a lock from before
the removal, lapsed the mount needlessly. Those are [mended](read-link-or-old-lock-lapses-stalled-mount.md). An absolute link that merely ends like a path in the volume still does that.
The fix stays, since those lapses are reported and the losses were silent.
