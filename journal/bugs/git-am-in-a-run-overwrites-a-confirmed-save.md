# `git am` in a run overwrote another mount's confirmed save

**Found by** a tester of real programs, at f13bc70f.

**How it showed.** An editor saved and synced a file while `git am` applied 120 patches in a run on another mount. The last patch replaced the file, and git exited with 0.

**Cause.** A run turned on `core.fsmonitor`. `git am` asks the hook once, and then skips the `lstat` by which it would have found the edit. A hook that always answers `/` lost the save too.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)).

**Cost.** See that decision.

**Test.** `git-am-in-a-run-overwrites-a-confirmed-save`. Two tests asserted the old rule. `run/git.rs` required the hook to be on, and now requires git's settings and variables to be the caller's. `prompt-status-blocks-git-add` now makes the two settings itself, with its assertions unchanged.
