# `.git/index.lock` came back after a crash

**Found by** the first hunt, at ae38934.

**How it showed.** `git status` ran to its end, and its mount died within a second. `index.lock` was then back for good, and git failed on every mount.

**Cause.** The close of the lock file stored its name at once, but its removal stayed unsaved for up to a second.

**Fix.** Removing or renaming a file whose name ends in `.lock` waits for the store, if the same thread wrote and closed that file and its closes are not deferred
(`fuse/src/namespace/changes.rs`). If that wait fails, the call still succeeds, since the name has gone. A mount that dies while git is running can still leave the lock, as a local crash can.

**Not chosen.** The same wait for every name. A save by close and rename would take 63 ms in place of 31.

**Cost.** One PUT for each lock that git gives up, during which the lock's directory is held. With a store that takes 20 to 80 ms, as means of 15 runs on a busy machine:
`git status` after a change went from 63 to 90 ms, `git add` from 87 to 115, and `git commit` from 440 to 576. Other saves cost the same.

**Test.** `git-lock-outlives-its-command`.

**Attacked.** Under `tarn batch` and `--async-close`, making and removing a lock file took 2 to 3 ms, as any other file does. The rule knows a lock file only by its name and its thread, so one with another name, or that `rm` removes, is outside it.
