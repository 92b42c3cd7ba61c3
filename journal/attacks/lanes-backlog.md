# An attack on the bound on the lanes

An independent tester read [that change](../lanes-backlog.md) as it first landed, and ran release builds from before and after it on two cores. No run lost a confirmed save, except with its fast log.

## Finds

| Case | What happens | Runs |
| --- | --- | --- |
| `point-made-after-a-crash-has-a-later-fsync-without-an-earlier-one` | A recovered tail is in the order of Lamport stamps, which selective mounts do not share. So its first part is no moment: a point lacked one mount's first save, and had 42 later ones of another. The steward's death alone does it too. A regression. | 4 of 4. The control held twice, and the earlier build once. |
| `log-lost-between-parts-keeps-a-later-fsync-without-an-earlier-one` | If the fast log is lost after such a part, the volume itself is left so. A regression, though a whole checkpoint that is held up as long saves nothing. | 2 of 2. The control and the earlier build held. |
| `unmapping-amid-an-overwrite-spins-for-ever` | `commit_around_call` spills until it gets room, but no spill moves the bytes that a half-done `write` has displaced. `munmap` hangs, and the daemon spins. That is old for over 4 MiB, and new for 2 MiB while the lanes hold 16 MiB. | 4 of 4 without a backlog, and 2 of 2 with one. The control held. |
| `wait-for-room-lengthens-the-deadline` | In an outage the 2 s of waiting for room come on top of the 40 s. | 2 of 2. The control held. |

Each has since been mended, as have the first three points on the changed tests but for the files of 1 MiB. A successor can still keep such a point.

## What held

- **Six runs of 50 to 70 s with slow checkpoints**, with three or six mounts, files of 50 bytes to 3 MiB, and up to about 90 MiB in the lanes. Mounts were killed, paused and upgraded, beside forks, snapshots, `fsck` and `gc`. One had a fast log, one was encrypted, and three had mounts of e47d27c6. Every save was checked in the volume and in each copy.
- **A backlog of 261 MiB from e47d27c6** mounted in 2.6 s. That mount was killed between parts, and the next finished the work. All 300 files were right, in two snapshots too.
- **A fast log lost between two parts, on a quiet volume,** left the first 37 of 76 files, each whole.
- **78 snapshots and forks** of 90 states were all right, after kills, deletions of others and some 35 collections with no history.
- **One history of overlapping faults** passed an earlier tester's judge, with 71,088 calls. It made no backlog on purpose.

## Costs, from single runs

| Load | Before | After |
| --- | --- | --- |
| The slowest save of 900 kB by eight threads of one of 17 mounts | 0.15 s | 0.55 s |
| An unmount just after recovering 6,000 small files | 0.7 s | 2.5 s, and 860 more GETs |
| A save of 1.2 MB beside six copies on the steward's mount, at 1 MB/s a request | 2 s | 9 s |

## The changed tests

- **`backlog-slows-a-redo` is weaker.** Six waits in turn now take 12 s, and pass its bound of 20 s. It needs 16 files or more.
- **`crash-with-a-backlog-leaves-a-volume-that-cannot-be-mounted` makes no large backlog** unless `EARLIER` is set, and no script sets that.
- `backlog-slows-an-unmount` is as strict for small commits, but has lost its files of 1 MiB, which take another path. Neither it nor the redo case asserts that the lanes reached 64 MiB.
- `slowed-commit-loses-its-writes`, the test in `groups.rs` and the other five cases of the limits are as strict.
- The model only gains. It does not ask that a part is one moment, and `resuming-after-parts` has no milestone that a part was taken.

## Leads

- A fork takes the head once that has the segments which it listed. If the steward changes meanwhile, that head may be a part in the order of stamps.
- While the steward's mount sends one pack at a time, other mounts wait longer for its files. In the last load above, another mount's append and fsync gave `EIO` once, and not with the earlier build. That may be the documented limit of 5 s.
- A mount that was paused for a few seconds waited 17 to 19 s, with 4 s for each of a checkpoint's PUTs. A slower store may take that past 40 s.
- One upgrade gave up after 15 s, with a fast log and slow checkpoints. It was not compared with the earlier build.
- The crowds of unlocks and of an upgrade's commits, and the import, were only read. Azure was not tried.
