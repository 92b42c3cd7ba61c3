# An unseen write after the removal of a lock directory fails (open)

**Found by** a tester of how locks hand files over.

**How it showed.** Under a daemon in another pid namespace, a program with one thread repeated `mkdir table.lock`, `fprintf`, `fflush` and `rmdir`. Every second `fflush` failed with `EINTR`, though no signal
came, and its record was lost. `fclose` succeeded. It is a regression of b9b3613f. SQLite and Python try again, and do not suffer.

**Cause.** `hand_over_guarded_file` commits with `Proof::InDirectory`, which leaves the file at `CutAfter`. The next `write` is taken for the rest of the last, if it begins where that ended, and that had 256 bytes or more.

**Test.** `unseen-write-after-a-lock-directory-fails`, which is expected to fail.
