# Git in a run took a moved file for an edited one

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** After `git mv`, `git diff-files` listed the file, and `git merge --abort` failed.

**Cause.** A run turned on the hook. `git mv` asks it before the rename, and so does not refresh the entry afterwards.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)).

**Cost.** See that decision.

**Test.** `git-in-a-run-takes-a-moved-file-for-edited`.
