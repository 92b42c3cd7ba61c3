# Git in a run missed a `chmod +x`

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** After a `git status` with `core.fileMode=false`, no later git saw the new mode.

**Cause.** Git then records the new change time beside the old mode. A run turned on the hook, which compared no modes.

**Fix.** A run sets nothing for git ([the decision](../fsmonitor.md#a-run-no-longer-turns-it-on)). For those who turn it on themselves, the hook now compares the type and the execute bit, and so always names a submodule (`programs/fsmonitor.rs`).

**Cost.** See that decision.

**Test.** `git-in-a-run-misses-a-changed-mode`.
