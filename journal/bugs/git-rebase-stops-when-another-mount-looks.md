# `git rebase` stopped when another mount looked at the files

**Found by** the first hunt, at ae38934.

**How it showed.** Beside a `git status` on another mount, a rebase stopped with "Your local changes would be overwritten by merge".

**Cause.** git records a new file's `fstat` before it closes it. If another mount had seen the file, the commit moved its times, so that whatever was built from the old bytes would be older.
A large file's commit often falls in a later second, and git took that for an edit.

**Fix.** A file's first commit keeps its times unless the empty file has been opened for reading, or read (`fs/src/blank.rs`). Never moving them would have been simpler, but `make`
would then take an object that was compiled from the empty file for up to date. The readers tell the other mounts, as they do of [appends](truncation-erases-later-writes.md).

**Cost.** Opening an empty file that has never been written sends the steward one message. A program that does read git's files while they are being checked out can still stop a rebase.

**Test.** `git-rebase-stops-when-another-mount-looks`, and `posix/turns.rs` for both sides of the rule.

**Attacked.** Somebody who did not write the fix ran `git rebase --apply` and `git cherry-pick` beside `ls -lR` and `git status`, with neither mount
the steward. Neither stopped.
