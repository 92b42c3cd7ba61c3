# An unseen write after the removal of a lock directory fails

**Found by** a tester of how locks hand files over.

**How it showed.** Under a daemon in another pid namespace, a program with one thread repeated `mkdir table.lock`, `fprintf`, `fflush` and `rmdir`. Every second `fflush` failed with `EINTR`, though no signal
came, and its record was lost. `fclose` succeeded. It is a regression of b9b3613f. SQLite and Python try again, and do not suffer.

**Cause.** `hand_over_guarded_file` commits with `Proof::InDirectory`, which leaves the file at `CutAfter`. The next `write` is taken for the rest of the last, if it begins where that ended, and that had 256 bytes or more.

**Fix.** The removal commits only a SQLite database: a file whose header has been read, as SQLite reads it, through a handle that can write. Unlike [the other rule](tar-is-taken-for-sqlite.md) this does not ask for `O_NOFOLLOW`,
which SQLite lacked before 3.31. The cut itself stays, since under a directory's lock nothing can show that an unseen call has returned.

**Cost.** Other programs' lock directories hand nothing over, as before b9b3613f. A program that reads like SQLite, locks like it and does not retry could still meet the `EINTR`.

**Test.** `unseen-write-after-a-lock-directory-fails`.

**Attacked.** Each of [those uses of SQLite](strangers-lock-directory-commits-a-private-file.md) was still known by its header. The `EINTR` that remains [now has a case](unseen-write-after-a-header-and-a-lock-directory-fails.md).
