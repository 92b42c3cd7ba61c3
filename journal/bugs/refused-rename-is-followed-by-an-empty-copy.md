# A refused rename was followed by an empty copy

**Found by** a tester of the clients. It shows on f13bc70f too.

**How it showed.** A kill lost the write of `command > tmp`. Python's `shutil.move` or Perl's `File::Copy::move` then succeeded, and left a closed file empty.

**Cause.** The rename gave `EIO`, and those libraries answer any error by copying. The mover was of another `exec` than the writer, so its reads succeeded.

**Fix.** A process whose replacing rename has failed for a file that lacks writes, and which has since opened that file, cannot open the target for writing until the loss has ended.

**Not chosen.** To refuse the source's open. A program may take that for [a missing file](refused-stat-has-a-saved-file-started-afresh.md), and could not sync it.

**Tried.** cp, mv, rsync, tar, git, make, sed, ed and vim did the same with and without the fix. Python, Perl and a fallback to Node's `copyFileSync` now fail, and leave both files. A program that then writes the target from memory succeeds, as does one that writes the source afresh and moves it again.

**What is left.** Any other program's copy still shows the last commit, as in `mv a b || cp a b` or rsync. So does a move to a new name, onto a symbolic link, or across a change of daemon, and vim's `rename()`, which removes the target first.

**Cost.** Each open takes one more short lock, and a rename that gives `EIO` makes two lookups.

**Test.** `refused-rename-is-followed-by-an-empty-copy`.

**Attacked.** The refusal outlasts the source's removal on another mount than the loser's (`refused-move-bars-its-target-after-its-source-has-gone`). That is open, and the fix stays, since it loses nothing.
