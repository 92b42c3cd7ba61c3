# What the fixes cost

[The fixes](bugs) add waits for the store, looks at `/proc` and copies of mapped pages. We have not tried to win that time back.
Each bug's file has its own cost, and this one has the sum.

## The main job

These are cold rounds of `tarn-bench resume --mounts 1,25 --resumes 1 --cold-only`. The two builds took turns, three times each, on an otherwise
idle virtual machine of 32 cores. The first set has the first fixes. The second has all but the last five small ones.

| Seconds: median (worst) | ae38934 | 1d336bd | ae38934, again | 0eb4483 |
| --- | --- | --- | --- | --- |
| The whole wait, 1 mount | 25.7 (25.8) | 26.0 (26.2) | 25.6 (25.7) | 27.1 (27.1) |
| The whole wait, 25 mounts | 20.8 (21.2) | 21.5 (21.9) | 20.8 (21.6) | 21.5 (22.1) |
| The daemons' processor time, 1 mount | 9.92 (10.2) | 10.8 (11.3) | 10.0 (10.1) | 12.0 (13.2) |
| The daemons' processor time, 25 mounts | 16.7 (17.4) | 19.7 (20.0) | 16.9 (18.5) | 18.7 (21.3) |

The number of PUTs is within 3% of what it was. In the second set the hypervisor kept 0eb4483's runs waiting for longer (20 to 89 processor-seconds a run, against 1 to 26),
so some of that difference is the machine's. Its least disturbed run took 25.5 and 21.5 s. Three runs give no p99.

## What the main job does not show

- [Giving up an exclusive lock](bugs/sqlite-commit-rolled-back-after-a-cut.md) waits for a PUT if its mount has unsaved changes.
- [Writers wait](bugs/checkpoint-backlog-stalls-resume.md) when checkpoints are far behind.
- [Stores through a mapping](bugs/mapping-overwrites-other-mounts-bytes.md) are slower, and so are [the reads of a process that has one](bugs/read-into-mapping-lost.md).
- Some commits that silently destroyed another mount's bytes now fail, and some stalls that silently undid its work now lapse a mount.
  A few of those errors are needless, and [the known issues](../docs/known-issues.md#stalls-and-lapses) list them.

## Compatibility

The protocol goes from version 11 to 12, so old and new mounts refuse each other, and a volume must be unmounted for the upgrade. Volumes that ae38934 wrote need no
conversion, whether it unmounted them or crashed (`tests/reproducers/upgrade.py`). Formats 4 and 5 are new, and a volume has them [only for a while](../docs/operations.md#upgrades).
