# Git in a run failed under a tool that hides secrets

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** Git refused to start once the variables with `KEY` in their names had been dropped.

**Cause.** A run set `GIT_CONFIG_COUNT` and `GIT_CONFIG_KEY_n`, and a count without its keys is fatal.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)). That includes `checkout.workers`.

**Cost.** See that decision.

**Test.** `git-in-a-run-fails-without-its-key-variables`.
