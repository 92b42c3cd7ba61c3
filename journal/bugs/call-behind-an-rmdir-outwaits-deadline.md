# A call behind an `rmdir` outwaited its deadline

**Found by** a tester of [the fix for links, renames and `unlink`](call-behind-a-link-outwaits-deadline.md). It is older than that fix.

**How it showed.** A mount was cut off for 50 s, and an `rmdir` began while its read lease lasted. An `fchmod` of that directory then waited for the whole cut.

**Cause.** `rmdir` holds the lock of the directory that it removes, but `files_locked_by` leaves it out.

So it did a directory that a rename moves or replaces, a rename's new parent, and the target of `copy_file_range`.

**Tried.** Treating it as an `unlink` changed nothing, since a thread's trail of lookups records no directories.

**Fix.** A failure is noted against all of those. The request names the new parent and the copy's target, and the others are what the kernel has under its names.

**Cost.** A call on such an inode [can fail early](timeout-fails-a-call-that-has-just-begun.md), as one on its parent could already.

**Test.** `call-behind-an-rmdir-outwaits-deadline`, `call-on-a-renames-target-outwaits-deadline` and `call-behind-a-copy-outwaits-deadline`. `call-on-a-replaced-directory-outwaits-deadline` held before the directories of a rename were noted, so it only guards.

**Attacked.** The three cases fail on 3f2acc65. In a cut of 53 s, `mkdir`, a listing, `fsetxattr`, `futimens`, `fchmod` and `fsync` were queued behind an `rmdir` or a directory's move, and writes, truncations and a copy behind a copy.
All ended within 41.2 s, where nearly all had waited out the cut.
