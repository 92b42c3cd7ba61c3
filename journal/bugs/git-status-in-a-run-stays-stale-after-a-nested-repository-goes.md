# `git status` in a run went on listing a nested repository that had gone

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** After `rm -rf vendor/.git`, git listed only `vendor/`, whatever was in it.

**Cause.** A run turned on `core.untrackedCache`, which records a nested repository only as a name in its parent.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)). For those who turn it on themselves, the hook now names each untracked directory of which git has cached only the name (`programs/fsmonitor.rs`).

**Cost.** See that decision.

**Test.** `git-status-in-a-run-stays-stale-after-a-nested-repository-goes`.
