# A call behind an `rmdir` outwaited its deadline

**Found by** a tester of [the fix for links, renames and `unlink`](call-behind-a-link-outwaits-deadline.md). It is older than that fix.

**How it showed.** A mount was cut off for 50 s, and an `rmdir` began while its read lease lasted. An `fchmod` of that directory then waited for the whole cut.

**Cause.** `rmdir` holds the lock of the directory that it removes, but `files_locked_by` leaves it out.

**Test.** `call-behind-an-rmdir-outwaits-deadline`, which is expected to fail. It holds if another directory is removed, and with a file in the directory's place.
