# Attack: a mount that outlives lost writes stops

A tester who had not written [the stop](../stopping-after-lost-writes.md) read it, and attacked its first release build on real mounts. "Before" is the build from before those changes.

## Finds

Each holds with `CONTROL=1`.

| Case | Kind | Showed | Before |
| --- | --- | --- | --- |
| `lapse-takes-a-runs-commit-of-outsiders-writes-with-no-stop` | Lost data. A commit forgets who has made or seen its writes. A run need only read an outsider's log. One cut of a lone mount does it too. | 3 of 3 | The same |
| `stopped-mount-saves-stores-to-a-new-mapping` | Lost data. A mapping that is made after the stop is saved, and its close succeeds. | 3 of 3 | The same |
| `stopped-mounts-stat-misses-another-mounts-save` | Wrong answer, against the brief. | 3 of 3 | Holds |
| `idle-wal-connection-makes-a-lapse-need-an-operator` | An operator with no cause. So for LMDB, and for a kill at any time after an upgrade or a short stall. | 3 of 3 | Holds |
| `kill-beside-a-runs-first-write-needs-an-operator` | An operator with no cause: two entries of the estate are put in the wrong order. | 3 of 6 runs, after 81 to 246 kills | No kill needed one |

All five have been fixed, each with [an entry](../bugs). Stores to a mapping from before the stop still pass, which is a known issue.

## What held

| Tried | Outcome |
| --- | --- |
| 14 idle descriptors, logs, mappings and databases, under a kill and a freeze of 34 s | No stop in 27 of 28. The other is the WAL find. |
| 16 ways to have unsaved work, in a run, under a kill and a freeze | None of the 32 needed an operator. |
| The same outside a run | All 29 that lost anything stopped. |
| The same 32 under an upgrade, and under a cut of 34 s that they resumed from | No stop. |
| The same 32 upgraded from 0.2.0, and then killed | The 6 that had written since stopped, and only outsiders' needed an operator. |
| The 16 in a run whose front or keeper is killed, or which gets `SIGTERM` | No stop in 48. |
| 14 onlookers of a run's write: `tarn status`, `tarn watch`, inotify, a listing, a snapshot, other mounts and runs | Only those that `stat` the file made it need an operator. |
| An outsider that has seen a run's stores only through its own mapping, and a freeze | The saved file stayed. |
| 9 mappings of 48 MiB with nothing unsaved, and a kill | No stop. |
| A stop through dormancy and a kill; a rejoin of a dormant mount; an unmount; a harmless lapse after a rejoin; a kill after a lapse | As the manual says. |
| A close at an exit beside a stalled `write`, or while the store refuses its packs | No stop, and a rewrite beside it stayed whole. |
| An independent recorder and judge, taught the stop: 348,670 calls, 14 stops | Nothing confirmed was lost. None of 2,056 changes within a stop succeeded. It led to the `stat` find. |

## The changed tests

No test was deleted. Most changes are as strict, or go only as far as the new rule demands. These fall short:

- **Nothing demands that a stop has a cause.** The checker takes the log's word, excuses every error meanwhile, and runs `tarn rejoin` even if only runs had written. The workspace's judge asks only for a kill or a lapse nearby, and `workspace.rs` and `transfers.py` rejoin blindly. All used to show that a harmless kill disturbs nobody, and all would pass both finds about an operator. At least fail `Fault::STOP` on a mount whose programs are all in runs.
- **`restart-fails-a-large-mapping-that-lost-nothing` is kinder.** Its dirty mapping stops the mount, and the rejoin would hide a stop for the clean one. Kill once with the clean one alone, and do not rejoin. That holds.
- **`other-mounts-append-shows-*`, `other-mounts-repair-*` and `programs-see-*` no longer look at a file after its repair and before the rejoin**, but for a refused read. The `stat` find lies in that gap.
- **The journal says that each test injects the same fault.** `child-ends-a-run-*` and `upgrade-ends-a-run-*` do not, as its table says, and nor do `check_lapse` and `other-mounts-append-shows-a-lapsed-*` keep their `tarn rejoin`. The first two are fair, but were not run here without their fixes, and the second does not assert that its fsync failed. The dropped rejoins follow the withdrawn promise.
- **The judge has one new excuse**, for the first `msync` through a descriptor from before a kill. It is narrow, and is what the manual says. It is missing from that table.

## Leads

- The journal says that a refused `write` keeps the close after it from committing half a rewrite. By reading, `is_broken_off` counts only once a commit has failed, and in a stop without a lapse the commit succeeds. It needs a stop for a failed release, which none of three tries could provoke. No case seems to cover that kind of stop.
- The test machine writes dirty pages back after 600 s. With the usual 30 s, every kill beside an idle WAL connection probably needs an operator.
- `tarn status` of a stopped mount still advises `sync FILE`, which ends nothing there.
- Not tried: the agent's events, the CSI driver, gVisor, a sentinel's kill, and a downgrade of a stopped mount.
