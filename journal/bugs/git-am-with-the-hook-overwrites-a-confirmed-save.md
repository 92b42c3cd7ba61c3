# `git am` with the hook overwrote a confirmed save

**Found by** a tester who followed up the fixers' leads. The developer who fixed it found the other commands.

**How it showed.** With `core.fsmonitor` set for all commands, `git am` replaced a file that another mount had saved meanwhile.

**Cause.** In git 2.47, `refresh_fsmonitor` asks the hook once for each reading of the index. `refresh_cache_ent` marks each unchanged file
`CE_FSMONITOR_VALID` whenever the setting exists, even if the hook has failed or has answered "everything". Before each patch `check_preimage` does call `lstat`,
but `ie_match_stat` sees that mark and ignores the result. So no answer can help.

We ran 22 command lines on a local disk, with and without a truthful hook, while a filter saved a file between two steps.

| Command | Without a hook | With one |
| --- | --- | --- |
| `am`; `apply --index` or `-3` with several patch files | Kept | **Lost** |
| `cherry-pick` and `rebase`, which read the index again for each commit; plain `apply` | Kept | Kept |
| `merge`, `checkout`, `reset --keep`, `read-tree -u`, `apply` of one patch file: each checks all its files and then writes them | Lost | Lost |

`rebase --apply` seemed safe, but only because it made its patch from the saved file, which then did not apply. With a commit that only changes a mode, it lost the save too.
And `update-index --stdin` left out a file that was saved just before it was named.

**Fix.** The hook finds the git that is asking. If that is one of those commands, or `checkout-index --stdin`, it says why and ends it with `SIGTERM`, before anything has changed.

We did not build the other way, in which the daemon refuses that git the removal of a file that has changed. It would keep the commands working, but the daemon would hold
a copy of every such git's index, and pass it to its heir. And it would still need this refusal under an older daemon, or off Tarn.

**Cost.** These commands no longer work with the setting that f13bc70f's manual advised, until it is unset or overridden, as their message says.
With `rebase.backend=apply`, only the inner `git am` is refused, which leaves `HEAD` detached and the branch as it was.
A git is known by its command line in `/proc`, so one under another name, or a command that `help.autocorrect` has guessed, is not refused.

**Tests.** `git-with-the-hook-misses-a-save-between-its-steps`, in which all eight commands lost the save before.
`git-am-with-the-hook-overwrites-a-confirmed-save` took a git that ended early for a broken scene. It now accepts one that has failed, named the setting and changed nothing.
