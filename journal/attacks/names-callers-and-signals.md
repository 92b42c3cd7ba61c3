# An attack on true names, inspected callers and a command's signals

A tester who wrote none of these tried them on real mounts, on Linux 7.3, with the build from before them as the control. Each scene ran once unless a count is given.

## Found

| What a user meets | Before | Verdict | Test |
| --- | --- | --- | --- |
| With no terminal, `tarn run . -- setsid make` gave 0 at once, and `setsid(2)` gave `EPERM`. The command led its group. | Worked | Fixed: the group is named after a child that ends at once. | `setsid-as-the-command-succeeds-before-its-work` |
| A batch's command outlived `timeout -s KILL` in 1 try of 4, since that kills its child before its group. It also outlived a fatal signal to the group that is not passed on. | Worked | Fixed: the witness stands guard until the command ends. With the wrapper dead, any fatal signal to the group reaches the command as `SIGKILL`. | `batch-outlives-a-timeout-that-kills-it` |
| After the command has ended, a signal to the caller's group misses the programs that it left behind. | Worked | It follows from the group, and is now in the changelog. | |
| `getcwd` fails or is old for good, after a call through two freshly moved directories in watched parents. It showed in 34 of 90 scenes with one to three moves, against 3 before, and in none of 4 after a wait of 1 s. | Mostly worked | **Open.** `..` and files are right. | `open-through-two-moved-directories-leaves-getcwd-behind` |
| A watch that wakes a mount hears old changes. | The same code | Fixed, see below. | `a_watch_is_no_older_than_the_first_call_since_a_quiet_time` |
| A killed AIO append of 8 MiB is cut short if a small one came just before it in its batch. | The same | Listed: the local disk cuts it short too. | `killed-aio-append-behind-a-small-one-is-cut-short` |

For `getcwd`, the main node could take its name on the second try too. But the call would then keep a stand-in that has no name, and whose events miss the main node's watches. That was not tried.

`watched-tree-shows-a-name-that-never-was` had ended once with `ESTALE`, and then held in 24 runs. With programs that never sleep and more moves, 30 runs gave two errors of each of these kinds. Both are open.

- `getcwd` gave `ESTALE`. By our reading, the C library climbs by `..` after `ENAMETOOLONG`, and comes into a limbo if the node steps aside again between its check and that step.
- `open("..")` gave `ENOENT`, in a bind mount. We guess that the node was in the root's limbo, which is outside that.

## The woken watch

`watches-and-held-files-keep-a-mount-awake` had failed once. We saw the like in 1 of 87 wakes: `ATTRIB`, and the creation of a file that was 80 s old.
A gap is dated from the start of the sleep, so that a new watch has missed nothing. But a new watch was dated from the last look, which is older still.
It usually did no harm, since the follower drops a gap that comes while it has no suspects. It did if the waking call was noted before the follower had run.
Now a watch is no older than the first call since there were no suspects.

We wrongly guessed that `tarn status` or busy cores would bring it about: neither did, in 48 wakes. So the test is of the lookout alone.

## What held

- **Names.** Fifteen kinds of call through one to three moved directories gave no `ESTALE` and no made-up name. A watch that was the first use of a new name heard both mounts.
  Six upgrades and six kills came while a directory was in limbo, in a bind mount. `/proc` could then give `ENAMETOOLONG` until the directory was used, and `..` and `getcwd` were right afterwards.
- **Callers.** A default mount refused none of these: another user, a set-id program, `su`, user and pid namespaces, a program that forbids dumps, a core dump, write-back at an exit and an `exec`,
  fio with four engines and a polling thread, and Node. `mount.tarn -o best-effort` works.
- **gVisor.** Mapped stores were seen by another mount with an upgrade or a kill after each of four steps. An append of 40 MiB was whole across three upgrades. Across three kills it gave `EIO` and left nothing, and the sandbox then got `EIO` for that file.
- **AIO.** In 150 random batches, each write gave its whole length or `EINVAL`, and the file had exactly the former.
- **Signals.** `timeout` and `SIGTERM` to the group, also in nested runs and batches, and as a container's first process.

Not tried: Landlock, `sudo`, terminals, `scripts/demo.sh`, the agent with the flag, and programs with no C library. Races for `mv -n` were only read.

## The proof about `/proc`

We read `d_path`, `d_splice_alias`, `__d_move` and `fuse_dentry_revalidate`, in stored versions of different ages, none of them 7.3. [The four steps](../bugs/renamed-program-is-called-deleted.md) are right.

- **It shows** that no daemon can make the path true at every moment, nor refuse to answer, and that a name which the kernel has dropped cannot be given back.
- **It does not show that the case as written has no safe fix.** That has no fault and waits 2 s, and a replayed rename of the real dentry would pass it. Nothing in those functions forbids that.
  It would only shorten the time for which the path is wrong, and a lookup of either name in that time would still spoil it for good. So the case is rightly open, and only `paused-mount-shows-a-renamed-programs-old-path` is impossible.

## `syncfs` from Linux 6.18

The claim is right. The patch "fuse: enable FUSE_SYNCFS for all fuseblk servers" adds `fc->sync_fs = 1` to the block device's branch of `fuse_fill_super_common`, and is in the maintainer's pull request for 6.18.
That request also has the 64-bit `copy_file_range` and the notice to prune, which are protocol 7.45. We did not check for backports.

## The tests that those changes altered

| Test | Verdict |
| --- | --- |
| The rig's `--best-effort` for any prefix | Too wide. Cases that only set a variable or a limit had left the default mount, one of them about a daemon that has no descriptors with which to inspect. `env` and `prlimit` no longer add the flag. |
| `heir-of-a-dormant-daemon`, `shell-outsleeps-its-directory`, `woken-shell-climbs-to-its-removed-directorys-old-parent` | As strict, with `ESTALE` for a reclaimed directory. |
| The three AIO cases that changed, and the two that went | As strict for what is still allowed. Every scene that went has unequal large appends, which a case now shows to be refused with nothing written. |
| The hook's tests, and the bulk stat's | They went with their code. `git-status-trusts-a-late-directory-time`, `copy-overtakes-a-late-commit` and `repository.py` keep their checks without the hook. |
| `two-quick-signals-to-a-run-are-miscounted`, `getcwd-in-a-watched-parent-shows-a-made-up-name`, the rivals of `mv -n` | Their checks are unchanged. |
| `rings-rewrite-is-seen-empty`, and the untraced cases | Only their kinds changed. That is no fix. |
