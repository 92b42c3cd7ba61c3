# An attack on the marks, and on what follows a loss

Somebody who had written neither tried [the marks](../marks-of-unsaved-writes.md) and [the refusals after a loss](../programs-that-outlive-their-writes.md) on real mounts. The build before them was the control.
Each scene ran once, unless a count is given. No saved file was lost.

## What is promised

1. No rename or exchange puts a file in another's place without writes that had returned, but for appends to a file that has bytes.
2. No grant of access exposes bytes that such writes had replaced.
3. An `fsync` has the other mounts commit first, and a loss fails it once.
4. Nothing else is refused. A commit, a removal or a failed `fsync` ends a loss, so a job can be run again.
5. A stall of under 30 s costs only time, unless a mount that is at work leaves a question unanswered for 5 s.
6. No program that was running on the losing mount is shown the file without its writes, until that is reported, written afresh or removed.
7. A run that loses work ends, and empties no saved file.
8. A fork, a snapshot or a copy counts uncommitted writes as lost, and has all that was confirmed.

## Under load

Eight clients used three mounts. Each had a program write a file and keep it open: a new one, an overwritten, a truncated or a mapped one. It then renamed that over a saved file, synced it or widened its mode through any mount, and read the result through any mount.

| Faults | Those calls that succeeded | Reads, and wrong ones | Failures |
| --- | --- | --- | --- |
| 7 restarts, 3 upgrades, and 12 pauses and cuts of 1 to 7 s | 1,502 | 1,502 and 0 | 23 `EIO`, each beside a restart of a mount that it used. The longest call took 7.7 s. |
| 6 kills, 2 lapses, a vanished machine, a cut and a pause | 1,077 | 945 and 0 | Each was beside the death or lapse of a mount that it used. So were 132 failed reads. |

That checks 1 to 3 and 5. The record does not show whether each `EIO` beside a death was for a true loss.

## What was found

| Finding | Promise | Outcome |
| --- | --- | --- |
| **Another mount's append or small write ended the refusal**, so a running program silently read the file without its lost writes. The mount took any end of the key's loss for a rewrite. | 6 | Fixed: `other-mounts-append-shows-*`. It remembers the version that lacks them. The same version means that an `fsync` has reported the loss, and another count of truncations that the file was written afresh. Any truncation passes for that. |
| **With no fault, a fork barred a file that had been mapped, synced and closed.** A database that SQLite had only read through a mapping was barred too. The mark's end waited for a second to be stored. | 8 | Narrowed: it is now sent at once. A fork just after the exit was wrong in 20 runs of 20, and then in none of 20. It can still overtake that PUT: `fork-bars-a-file-that-was-mapped-and-saved`. |
| A `sendfile` or a private mapping beside an idle `O_RDWR` descriptor marks the file, so `chown -R` fails in a fork. | 8 | Listed. The kernel does not say why it wants a page. |
| A mapping whose stores take 8 s to upload fails another mount's rename, even to a free name. The control waits. A write of 6 MiB on a mount that has lost only the store also fails one, after 10 s. | 5 | The price of the bound on a question: `slow-upload-of-a-mapping-fails-another-mounts-rename`. |
| A file that another mount rewrites during a lapse stays refused to the old programs after the rejoin. | 6 | Listed. It is an honest error. |

## What held

- git, make, cargo, npm, tar, rsync, `sed -i`, vim and SQLite in both modes were cut short by three restarts, two kills and a vanished machine, and run again. None got `EIO`. After the vanishing, cargo waited 30 s for its lock and a WAL database gave "locking protocol", as documented. The script removed git's and vim's stale lock files.
- vim, ed, bash, sed, sort, gzip, rsync, tar and git met files that were refused. None emptied a saved file or its backup.
- A run that was ended had two bare truncations and half a rewrite open, and was about to copy and remove. All six saved files stayed, and so did two rewrites by an outsider.
- Copies, their updates, forks of snapshots, a rollback, a restore, a detach, compaction and fsck kept or ended the marks rightly. So did a full quota, dormancy and read-only mounts, and files that were removed during their writer's lapse.
- Fourteen ways of making or touching a file left no mark after their close, failed writes among them.
- Three mounts exchanged, synced and opened up each other's written and mapped files 70 times, with no error.

logrotate and a purge were not tried.

## The tests that were changed

They were read, and not run against deliberate bugs.

| Test | Verdict |
| --- | --- |
| Four deleted cases of directories' renames, `lost-write-holds-back-no-directory`, `lost-writes-fail-every-call-*`, `stalled-writers-file-*`, `vanished-machine-bars-*`, `waiting-rename-*`, the simulator's `a_loss_outlasts_*` | They give up only what is withdrawn. |
| `fsync-of-another-mounts-descriptor-misses-a-reported-loss` and `upgrade-hides-another-mounts-loss-*`, both deleted | **They gave up a promise that the manual still made**, and the changelog did not withdraw. It follows from a failed `fsync` ending a loss. The documents now say so. |
| `write-behind-a-cut-*`, `restart-ends-a-copy-by-name-*`, `lost_extensions.py`, `rejoin.rs`, and those that now read through a new `cat` | As strict, or stricter. |
| `blind-write-*`, `lost_tokens.py`, `suspended-late-commit-*` | The same assertions, in scenes that allow for the new waits. |
| `crossed_renames.py` | One case may now fail once with `EIO`, by the bound on a question. It must still publish whole files. |
| `crossed-replacements-behind-syncs-deadlock` | The same assertions. Its time limit went up to 400 s, and as a long case it is not in CI. |
| The simulator's counts of batches and offers | Each is one more, for the mark. |
| The simulator's judges | Stricter on the whole, since publishing is now judged. A write that sets a mark is excused a conflict from its start, and a loss excuses a refusal even if no fault was aimed at its mount. |
| The checker's judges | Publishing is now judged. But a loss excuses a failed rename or read-only `fsync` until that session's own `fsync` has failed, even after a commit. So only the simulator and the cases would notice a loss that never ends. |
