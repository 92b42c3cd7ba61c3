# A prompt's `git status` fails a `git add`

**Found by** a reviewer of [changed tests](../changed-tests.md), after a run had [stopped setting anything for git](../fsmonitor.md#a-run-no-longer-turns-it-on).

**Cause.** `git status` holds `index.lock` while it lists every directory, as on any disk, but for longer.

**Still open.** Only the untracked cache spares it that, and the cache hid files. A run could set `GIT_OPTIONAL_LOCKS=0`, but that changes git's answers too.
We tried it: after a `touch` and a `git status`, `git diff-index --quiet HEAD` then calls the file changed.

**Test.** `prompt-status-blocks-git-add`, which is expected to fail.
