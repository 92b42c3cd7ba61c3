# Git in a run committed an old `.gitmodules`

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** After `git mv` or `git rm` of a submodule, the next commit had the old `.gitmodules`.

**Cause.** A run turned on the hook. Git asks it before it rewrites that file, and then stages nothing, since the entry is marked as unchanged.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)). For those who turn it on themselves, the hook now always names `.gitmodules` (`programs/fsmonitor.rs`).

**Cost.** See that decision.

**Test.** `git-in-a-run-commits-an-old-gitmodules`.
