# The untracked cache that a run left in git's index hid a new file

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** Git left out, for good, a file that was made in the same second as a `git status` in a run.

**Cause.** A run turned on `core.untrackedCache`. The cache stays in the index, and without the hook git compares a directory's times in whole seconds.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)). `git update-index --no-untracked-cache --no-fsmonitor` cleans an index that an earlier run has written.

**Cost.** See that decision.

**Test.** `runs-untracked-cache-hides-a-new-file`.
