# An attack on runs' membership, their fate, and the gate's leaks

An independent tester tried 391b97f8, b04373f7, be52f82f and the gate's part of dff110fd, on a release build of 03cd6ca5, for about a quarter of an hour.

## Finds

Each has a case, and all but three have since been fixed, as [the bugs](../bugs) tell. Each showed in at least two runs of its case, and holds with `CONTROL=1`. A regression holds on the build from before the changes. The two cases about upgrades need `LAST_TARN`, which was e47d27c6.

| Case | Kind | Regression | What happens |
| --- | --- | --- | --- |
| `killed-run-commits-half-of-a-threaded-programs-rewrite` | lost-data | No | The run is released before a program's last thread closes its files. Python with threads and 300 MiB lost the saved file in 8 kills of 9, and a bare node in 5 of 9. |
| `killed-keeper-hangs-up-a-terminal-and-commits-half-a-rewrite` | lost-data | No | The keeper's death sends `SIGHUP` before the front can abort. A member that floods a pipe lost its file once too, presumably by `SIGPIPE`. |
| `killed-run-commits-half-a-rewrite-under-a-lock` | lost-data | No | The close of a second, locked descriptor commits the half. |
| `killed-run-empties-a-file-that-a-shell-was-rewriting` | broken-promise | No | `command > file` has committed its truncation already. The manual's new sentence makes no exception for that. |
| `sandboxs-service-in-a-run-has-a-restart-need-an-operator` | hang-or-lapse | New with the stop | A service that has called `setsid` below a pid namespace's first process is no member. So its open log leaves a restarted mount stopped. The earlier build has no stop and does not end the run, so the case breaks there. |
| `killed-run-has-a-passed-listener-cut-later-replies` | wrong-answer | Yes | A listener from `--pass-fd` keeps `SO_LINGER` at 0, and later servers' replies are reset. |
| `end-of-an-old-run-kills-another-by-a-reused-pid` | wrong-answer | Yes | After an upgrade, a new run below an old root's pid is taken for its guest, and gets 125 at its ordinary end. |
| `login-cannot-join-a-run-of-the-last-release` | broken-promise | Yes | A guest in another cgroup sends a descriptor, and the old keeper hangs up. |
| `containers-own-run-inside-a-run-waits-for-every-close` | broken-promise | Yes | The changelog's advice does not work inside a run. `tarn batch` does. |
| `run-refuses-another-users-temporary-file-as-input` | broken-promise | Yes | A supervisor's temporary file as a user's input gives 125. |

The first three have one root. An abort is only a flag on a run that is about to go, and each close looks at its own handle alone.
Taking the rewrites back at the abort should mend the first and third. The second needs the daemon to notice the keeper's death.

## What held

- **Load under faults.** For 55 s, five workers started 207 runs and guests that saved in place and by rename. 147 were picked for a kill of their front or keeper, beside 5 restarts, 4 pauses, a cut and an outage.
  Another mount then had every one of 518 files whole, and no older than the last of 10,055 saves that had been told.
- **Membership.** Sixteen ways to start a writer were timed, among them `su`, tmux, `script`, `setsid`, `env -i`, new pid and time namespaces, and nested runs and batches.
  They ran under root's run, `--user`, a rootless run, batches of root and of a user, and a run and a batch as a container's first process. tmux and four pid-namespace scenes did not work for the ordinary user, through the tester's own permissions.
  The only closes that newly waited were those that the changelog names. That includes `setsid` and tmux under a `tarn batch` that is a container's first process. No outsider was seen to be deferred, but that was mostly read and not tried.
- **Killed single-threaded rewriters**, as a run and as a guest, kept the saved file in 16 of 16 scenes: mapped, locked on the same descriptor, beside a reader, busy, looping and of 20 MiB. SQLite in WAL mode stayed sound, and the first command gave 0.
  A store to a mapping of a file that was not truncated is committed.
- **Statuses.** 300 of 300 concurrent runs and guests gave their own 3. Runs also kept their status through upgrades and a downgrade.
- **Guests in another cgroup** made 1,600 of 1,600 connections, as root, with `--user`, rootless, and as a user in root's run. 30 of 30 last messages before an exit arrived.
- **`connect`** gave a user in root's run the same result as outside for 8 kinds of path, also in a user namespace.

## The changed tests

None is weaker. In b04373f7 the existing cases changed only their docstrings. Those of 391b97f8 and be52f82f gained scenes, and kept their old ones.
The two tests that dff110fd deleted from the gate were of the hold on input, which is gone. Its other deleted and moved cases were not reviewed.
The new `killed-run-empties-a-file-that-it-was-rewriting` tries only one thread, one descriptor, no terminal and no shell, and so misses the first four finds.

## Leads

- A new `tarn run` inside a run of an old daemon warns that every close will wait, though none did. That daemon cannot cancel the inner run, so the bugs of an ungated run may remain until the upgrade.
- `Maker::make` blocks for up to 2 s. One try beside a stopped guest's keeper showed no stall, but a frozen cgroup under traffic was not tried.
- `Run::has_failed_call` takes any error but `ENOTTY` for a yes, and does not repeat after `EINTR`.
- An outsider in a run of another mount has as many seccomp filters as a member, and may share a sandbox's session.
- Not tried: Landlock, runc and gVisor, a daemon without root, and the keys of `--user` beyond reading the list against the variables that the code names.
