# Earlier figures

These are the benchmarks' results for older commits, as they were written at the time, with the targets of the time.
Each section names its commit. [The benchmarks](../docs/benchmarks.md) have the present figures. `baseline` here is
790fec741c52d7745e2f3319495eb4abde7e4e8d unless a section says otherwise. Some commands below have since been removed: `scripts/bench-busy.sh`, `scripts/record.sh`,
`tarn-bench replay` and `commit-point`, and six of `tarn-bench micro`'s measurements. Commit 4f224bc still has them all.

## At 0858e43, and the first runs at 23343817

These figures are of commit **0858e43**, on 8 cores (AMD EPYC) under Linux 6.18.44 or 7.3.0. A hypervisor withheld up to 4% of a machine's time. Of 82 benchmark commands, 0 failed or gave a wrong answer.

[The fixes](cost-of-the-fixes.md), [the write token](write-token.md) and [the second copy](second-copy.md#what-it-costs) have cost time since.
The parts were run separately, several at once on machines of 32 cores, each part with eight cores and a store of its own.

The store is [our own S3 service](../docs/local-store.md), which takes 20 to 80 ms a request and has S3's rate limits. It counts the requests, which are priced as S3's. A fast log is in a second such service,
which imitates [the latencies](../docs/local-store.md#profiles) and prices of S3 Express.
**Nothing was run on S3 itself.** The filesystems take turns on one machine, and every mount is a new process with an empty cache. They are:

- **Tarn**, with default settings unless a row names [a batch](../docs/semantics.md#closes-that-do-not-wait) or [a fast log](../docs/settings.md#a-fast-log). Its daemons run as root.
- **4370cc6**, the earlier commit against which the project set [its targets](#the-targets-of-0858e43), and **790fec7**, the first that ran the main job (the journal's `baseline`).
- **JuiceFS** 1.4.2 with its kernel caches off and no write-back, so that it is as fresh as Tarn and uploads at every close. Its metadata is in a local Redis that never syncs, which favours it.
- **A local disk**: one directory that all workers share. It is never cold and does not sync at close, so it shows what the tools themselves cost.

### The main job at 0858e43

The main job resumes a paused workspace of 60,000 files, of which git tracks 10,000, on 1, 5 or 25 mounts, and does one *round* of work in it. One mount is the editor, and the others
are builders and testers. The editor runs `git status`, saves 20 files with fsync, and unpacks 500 files with one `tar`. The builders compile 200 objects and link ten
programs, the testers run 50 tests, and the editor commits. A fifth of the programs that a round builds were not touched in the last one. The first round after a resume is *cold*, and a second
on the same mounts is *warm*. *The whole wait* runs from the mount command to the commit, and *editor ready* to the end of `git status`.
The tables give cold rounds, and rows that name no statistic are medians. In the first, each column of the present code has 4370cc6's to its right.

|  | 1 mount | 4370cc6 | 5 mounts | 4370cc6 | 25 mounts | 4370cc6 |
| --- | --- | --- | --- | --- | --- | --- |
| Resumes | 104 | 104 | 104 | 104 | 104 | 104 |
| **The whole wait: p99, s** | 31.1 | 35.1 | 29.2 | 31.6 | 28.1 | 28.6 |
| The whole wait: median, s | 26.6 | 28.3 | 24.9 | 26.0 | 24.2 | 25.2 |
| The whole wait: worst, s | 31.1 | 35.1 | 29.8 | 31.9 | 28.2 | 28.6 |
| Editor ready: p99, s | 1.19 | 2.39 | 1.24 | 2.48 | 1.40 | 2.59 |
| Every mount is up: p99, s | 0.17 | 0.17 | 0.29 | 0.30 | 0.37 | 0.35 |
| mount, s | 0.12 | 0.12 | 0.23 | 0.24 | 0.29 | 0.27 |
| status, s | 0.80 | 1.49 | 0.75 | 1.42 | 0.85 | 1.51 |
| save, s | 0.73 | 0.72 | 0.74 | 0.72 | 0.75 | 0.74 |
| unpack, s | 16.3 | 16.1 | 16.3 | 16.1 | 16.4 | 16.3 |
| compile, s | 5.56 | 5.67 | 3.75 | 3.72 | 3.25 | 3.08 |
| link, s | 0.61 | 0.92 | 0.57 | 0.71 | 0.55 | 0.48 |
| test, s | 1.08 | 1.47 | 0.82 | 0.92 | 0.58 | 0.52 |
| commit, s | 1.45 | 1.99 | 1.50 | 2.03 | 1.64 | 2.25 |
| The daemons' processor time, s | 10.5 | 13.5 | 13 | 15.7 | 17.1 | 20.6 |
| PUTs | 4,546 | 4,512 | 4,490 | 4,440 | 4,001 | 4,012 |
| Dollars | 0.023 | 0.023 | 0.022 | 0.022 | 0.020 | 0.020 |

![Every resume, from the quickest to the slowest](plots/every-resume-0858e43.svg)

The builds took turns every six minutes, on two otherwise idle virtual machines under Linux 6.18.

- **Most of the wait is the unpack**, which is 500 durable closes from one thread. Each waits for the quickest of up to six PUTs, and only a batch or a fast log shortens that much.
- **The gain over 4370cc6 is mostly in git's two steps.** On 25 mounts, compiling, linking and testing are slightly slower than they were.
- **The tail is as much the machines' as Tarn's.** The five slowest resumes of every column were on the second machine, while its hypervisor withheld 2 to 4% of its time, and most of
  them lost that time in compiling. On the first machine the worst were 26.8, 25.7 and 26.6 s, against 29.7, 27.4 and 25.6 s for 4370cc6.

| Seconds: median (worst) | 1 mount | 5 mounts | 25 mounts | Runs of each | PUTs on 5 | Dollars on 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Local disk | 2.30 (2.63) | 2.19 (2.39) | 2.02 (2.54) | 3 |  |  |
| **Tarn, default settings** | 27.5 (30.1) | 23.5 (25.1) | 23.6 (24.8) | 3 | 4,388 | 0.022 |
| Tarn with a fast log | 13.7 (14.8) | 10.9 (12.5) | 11.4 (12.1) | 3 | 1,168 | 0.0015 |
| Tarn, each step in a batch | 7.47 (7.57) | 5.88 (6.59) | 6.47 (7.01) | 3 | 171 | 0.0009 |
| Tarn at 4370cc6 | 28.3 (35.1) | 26.0 (31.9) | 25.2 (28.6) | 104 | 4,440 | 0.022 |
| Tarn at 790fec7 | 43.2 (46.6) | 39.3 (40.8) | 39.1 (40.6) | 3 | 984 | 0.0051 |
| JuiceFS | 88.8 (98.4) | 70.9 (77.4) | 71.6 (76.2) | 3 | 4,329 | 0.022 |
| JuiceFS, leaving out the link | 77.7 (86.3) | 64.4 (70.1) | 63.1 (66.9) | 3 |  |  |

![The main job at 0858e43, beside a local disk and JuiceFS](plots/main-job-0858e43.svg)

The costs are those of one round on five mounts. The row of 4370cc6 repeats the table above. The other rows, which the picture shows, took turns on another machine, under Linux 7.3, while its
other cores were overloaded. So compare them only with each other.
JuiceFS uploads a file each time that the linker reads it back, so it has a second row without that phase.

### Under `tarn run`

At 23343817, on 32 idle cores, a cold round on five mounts takes **23.3 s by default**, against 23.1 s at a8b8603e. With each worker in [a run](../docs/run.md) it takes **4.6 s**, and on a local disk 1.1 s.
Runs played 100 rounds on five mounts, and three on 1 and 25. Figures are medians unless they say otherwise.

| In a run | Target | Measured | |
| --- | --- | --- | --- |
| A cold round on 1, 5 and 25 mounts, s | p99: 4.4; 4.1; 4.1 | 5.2; 4.6 (p99 5.1); 4.0 | **missed** on 1 and 5; no p99 on 25 |
| Its PUTs | 250 | 156; 176; 211 | met |
| Its processor time, over a disk's | 1.6 | 1.5; 1.8; 1.9 | **missed** on 5 and 25 |
| Editor ready, s | 0.5 | 0.58; 0.68 (p99 0.79); 0.77 | **missed** |
| `git clone` and `npm ci`, over a disk's (d34118d7, once) | 6; 1.5 | 7.7; 1.9 | **missed** |
| Warm `git status`, `stat` and `rg`, over a disk's (37fc8b4b) | 2; 3; 6 | 3.8; 3.3; 54 | **missed** |
| A terminal's echo with nothing pending, ms (ed9fcf04) | 1 | 0.54, with a p99 of 1.6 | met by the median |
| Its p99 during an install, ms | two PUTs | 157 | met if they are slow (160), **missed** if typical (102) |

A run starts and ends in 15 ms. [The journal](run-waits.md#a-hundred-rounds) has the method and every round.

### Real tools at 0858e43

The projects are real ones at pinned versions. Each tool has run once before its volume is paused, except in the last row. *Cold* is its first run after the resume, and
*warm* its second. What it prints must equal what it prints on the local disk. A cell with one number is a single run.
Take the ratios as rough: on an overloaded machine [4370cc6 was up to four times slower than here](main-job-benchmark.md#the-figures-of-0858e43), and the present code no slower.

| Seconds: median (worst) | Local disk | **Tarn, warm** | Tarn, cold | 4370cc6, warm | 4370cc6, cold | 790fec7, warm | JuiceFS, warm | JuiceFS, cold |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `git status` in Django's 6,800 files | 0.061 (0.063) | 1.14 (1.56) | 1.50 (1.85) | 3.34 (3.68) | 3.65 (5.37) | 5.69 | 21.4 | 23.7 |
| The same, with Tarn's hook for git | 0.062 (0.064) | 0.13 (0.21) | 0.48 (0.57) |  |  |  |  |  |
| `rg` over Django | 0.046 (0.046) | 1.23 (1.25) | 1.42 (1.44) | 3.57 (3.58) | 3.88 (3.95) | 3.78 | 16.4 | 56.7 |
| eslint | 0.85 (0.85) | 1.32 (1.46) | 1.42 (1.55) | 1.85 (2.75) | 1.90 (2.98) | 3.27 | 6.78 | 26.2 |
| pytest | 1.74 (1.81) | 2.60 (2.61) | 2.66 (2.73) | 3.69 (4.10) | 4.97 (5.22) | 3.98 | 7.82 | 21.2 |
| `cargo build` with nothing to do | 0.081 (0.087) | 0.20 (0.23) | 0.40 (0.42) | 0.73 (0.80) | 0.91 (1.03) | 0.60 | 1.93 | 7.33 |
| `import pandas` | 0.82 (0.87) | 1.93 (2.15) | 1.76 (2.27) | 3.78 (4.32) | 5.36 (6.05) | 3.86 | 9.96 | 33.4 |
| 10,000 stats, six names deep | 0.018 (0.019) | 0.92 (0.94) | 0.99 (1.00) | 3.49 (3.50) | 3.73 (4.00) | 10.4 | 30.6 | 30.1 |
| `find` over 60,000 files | 0.29 (0.30) | 3.82 (3.89) | 4.53 (4.56) | 21.9 (22.9) | 22.9 (23.0) | 6.69 | 69.6 | 57.8 |
| 50 MB in 512-byte reads | 0.15 (0.15) | 1.66 (1.68) | 1.79 (1.83) | 4.49 (9.46) | 7.84 (9.05) | 7.93 | 22.4 | 25.9 |
| 2,000 scattered files, never read before | 0.036 (0.036) | 0.46 (0.53) | 1.35 (1.39) | 2.57 (2.86) | 7.28 (7.32) | 2.95 | 10.2 | 115 |

An installer's files are read back through a new mount and compared with the local disk's. The packages come from a local cache. The single runs ran side by side, since they mostly wait for the store.

| Seconds: median (worst) | Local disk | Tarn in a batch | Tarn with a fast log | Tarn by default | JuiceFS |
| --- | --- | --- | --- | --- | --- |
| `git clone` of Django | 0.74 (0.78) | 4.64 (4.71) | 82.5 | 247 | 457 |
| `npm ci` | 5.94 (5.94) | 12.6 (14.6) | 33.4 | 73.5 | 128 |
| `pip install` of numpy, pandas and pytest | 12.7 (13.8) | 32.0 (33.9) | 104 | 261 | 643 |

### The targets of 0858e43

| Measure | Target | Measured |  |
| --- | --- | --- | --- |
| The main job's p99 on 1, 5 and 25 mounts, over 4370cc6's | at most 0.85 | 0.89; 0.92; 0.98 | **missed** |
| Its PUTs, over 4370cc6's | at most 1 | 1.01; 1.01; 1.00 | **missed** |
| Its daemons' processor time, over 4370cc6's | at most 0.5 | 0.78; 0.83; 0.83 | **missed** |
| Editor ready: p99, s | at most 1 | 1.19; 1.24; 1.40 | **missed** |
| A cold round, over a warm one | at most 1.1 | 1.03; 1.03; 1.04 | met |
| The same, when every program is new (`--drift 100`) | at most 1.1 | 1.04; 1.06; 1.03 | met |
| A warm round on a store with no latency, over a local disk's | at most 3 | 2.89 | met |
| Warm stat, `find`, `git status` and `rg`: times quicker than 4370cc6 | at least 5 | 3.79; 5.74; 2.94; 2.90 | **missed** |
| `git status` with the hook, warm, over a local disk's | at most 2 | 2.15 | **missed** |
| The same, just after a resume, s | at most 0.5 | 0.48 | met |
| eslint, warm, over a local disk's | at most 2 | 1.56 | met |
| pytest, warm, over a local disk's | at most 2 | 1.49 | met |
| `import pandas`, warm, over a local disk's | at most 2 | 2.37 | **missed** |
| The first read of 2,000 scattered files, s | at most 4 | 1.35 | met |

*Over* means divided by, and three values in a cell are for 1, 5 and 25 mounts. The main job's p99 misses because two thirds of it are the unpack's PUTs, which [more copies](six-copies.md) would
hardly shorten. Its count of PUTs is within 1% of 4370cc6's. The round on a store with no latency meets its target too narrowly to be sure, since the machine was busy. [The hook](fsmonitor.md#what-is-left-of-the-wait) waits for one PUT, of git's lock file. The other misses are the cost of asking the daemon about
every part of every path, which [keeps every answer fresh](cached-names.md#what-is-left).

## Before the names of directories were cached

These compare 4370cc6 with what was then the present code, and "present" below means that. The measured build was ac5e2c9 before it was rebased, so it
lacked what landed between 542ab22 and that commit, chiefly the replay of changes to inotify watchers, and the fixes that have followed.
The two builds took turns, three times each, on one otherwise idle virtual machine (32 AMD EPYC cores, Linux 6.18).
Four benchmarks ran at once, each with its own store and its own eight cores. Every answer was right.

A cell is the median, then the best and the worst run. Each has **three resumes, which is far too few for a p99**.

### The main job with default settings

    tarn-bench resume --mounts 25 --target tarn,baseline --baseline PATH    # and 1, and 5

| 20-80 ms store, default settings | code | 1 mount | 5 mounts | 25 mounts |
| --- | --- | --- | --- | --- |
| **cold round**, s | 4370cc6 | 28.2 (27.6 to 28.7) | 25.6 (25.6 to 25.8) | 24.1 (24.0 to 24.8) |
| | **present** | 26.1 (26.0 to 26.3) | 24.7 (24.4 to 24.9) | 24.4 (23.9 to 24.4) |
| warm round, s | 4370cc6 | 26.1 (25.0 to 26.4) | 24.2 (23.6 to 24.9) | 23.1 (22.7 to 23.5) |
| | **present** | 24.9 (24.9 to 25.8) | 24.0 (23.4 to 24.3) | 23.6 (23.4 to 23.9) |
| cold over warm | 4370cc6 | 1.09 (1.08 to 1.10) | 1.06 (1.04 to 1.08) | 1.05 (1.04 to 1.05) |
| | **present** | 1.05 (1.02 to 1.05) | 1.04 (1.01 to 1.06) | 1.02 (1.02 to 1.04) |
| editor ready (mount and status), s | 4370cc6 | 1.48 (1.33 to 1.70) | 1.65 (1.29 to 1.67) | 1.56 (1.54 to 1.59) |
| | **present** | 1.06 (0.96 to 1.08) | 1.12 (1.07 to 1.13) | 1.13 (1.13 to 1.18) |
| PUTs, cold | 4370cc6 | 4,453 (4,400 to 4,504) | 4,468 (4,408 to 4,472) | 4,011 (3,957 to 4,041) |
| | **present** | 4,514 (4,406 to 4,534) | 4,479 (4,464 to 4,507) | 3,970 (3,934 to 4,047) |
| the daemons' processor time, cold, s | 4370cc6 | 11.8 (11.5 to 13.2) | 14.1 (13.7 to 15.3) | 18.3 (17.5 to 19.3) |
| | **present** | 11.1 (11.0 to 11.5) | 15.0 (14.4 to 15.4) | 22.8 (21.7 to 23.5) |
| the same, warm, s | 4370cc6 | 12.5 (11.2 to 13.5) | 13.5 (12.8 to 14.0) | 16.8 (15.6 to 16.8) |
| | **present** | 9.8 (9.5 to 11.2) | 13.3 (12.3 to 14.7) | 19.2 (18.7 to 21.4) |

The cold round is 7% quicker on one mount, 3% quicker on five, and no quicker on 25. The unpack, whose 500 durable
closes wait for the store one after another, takes 16 s in both builds. The gain is mostly in git's two steps and,
on one mount, in linking and testing.

**With 25 mounts on eight cores, some things became worse.** The daemons use a quarter more processor time in a cold round.
Compiling takes 3.1 to 3.3 s where it took 2.6 to 2.9, and linking and testing take 0.6 s each where they took 0.4 to 0.5.
We have not traced why.

### Tarn's own time

    tarn-bench resume --instant-store --mounts 1 --target tarn,baseline,disk --baseline PATH
    tarn-bench tools --instant-store --target tarn,baseline,disk --baseline PATH

| Warm, on a store with no latency, s | 4370cc6 | present | local disk | times quicker than 4370cc6 | times the disk |
| --- | --- | --- | --- | --- | --- |
| the main job on 1 mount | 6.47 (6.15 to 6.76) | 5.72 (5.40 to 6.30) | 1.63 (1.57 to 1.84) | 1.1 | 3.5 |
| 10,000 stats, six names deep | 3.90 (3.87 to 3.97) | 1.84 (1.71 to 2.02) | 0.020 (0.018 to 0.025) | 2.1 | 92.0 |
| walk of 60,000 files | 8.97 (7.94 to 9.69) | 3.93 (3.92 to 4.26) | 0.26 (0.25 to 0.29) | 2.3 | 15.4 |
| `git status` | 3.03 (2.95 to 3.18) | 1.70 (1.61 to 1.88) | 0.061 (0.049 to 0.067) | 1.8 | 27.9 |
| `rg` | 3.21 (3.10 to 3.33) | 1.37 (1.21 to 1.83) | 0.042 (0.040 to 0.046) | 2.4 | 32.5 |
| eslint | 1.25 (1.23 to 1.40) | 1.11 (0.99 to 1.22) | 0.60 (0.55 to 0.60) | 1.1 | 1.8 |
| pytest | 2.71 (2.37 to 2.81) | 1.93 (1.90 to 2.24) | 1.35 (1.28 to 1.35) | 1.4 | 1.4 |
| `import pandas` | 1.75 (1.57 to 2.25) | 1.44 (1.35 to 1.60) | 0.47 (0.43 to 0.66) | 1.2 | 3.1 |
| `cargo build`, nothing to do | 0.30 (0.26 to 0.40) | 0.16 (0.16 to 0.18) | 0.059 (0.053 to 0.076) | 1.8 | 2.8 |
| 50 MB in 512-byte reads | 3.29 (2.78 to 3.76) | 1.69 (1.51 to 2.09) | 0.13 (0.12 to 0.14) | 1.9 | 13.4 |

In that warm round of the main job, the daemon used 8.1 s (8.1 to 9.1) of processor time, against 11.5 s (10.5 to 12.3).

### What a user can choose

A batch, a fast log and git's hook are not default settings, so none of these is the main job's figure.
They are three runs of the present code alone, on a second machine like the first, with eight cores each.

    tarn-bench resume --target batch,fast-log
    tarn-bench tools git-status-hook --target tarn,disk
    tarn-bench tools npm-ci --target batch,disk

| 20-80 ms store | 1 mount | 5 mounts | 25 mounts |
| --- | --- | --- | --- |
| each step in a batch: **cold round**, s | 7.6 (7.3 to 8.0) | 7.2 (7.1 to 8.0) | 8.0 (7.9 to 8.2) |
| warm round, s | 6.4 (6.2 to 6.7) | 5.8 (5.6 to 6.6) | 6.2 (6.1 to 6.6) |
| PUTs, cold | 151 (142 to 153) | 180 (180 to 196) | 286 (284 to 298) |
| with a fast log: **cold round**, s | 12.7 (12.3 to 13.9) | 11.3 (11.2 to 12.5) | 12.6 (12.3 to 13.2) |
| warm round, s | 12.2 (11.6 to 12.3) | 10.2 (9.8 to 10.5) | 11.9 (11.4 to 11.9) |
| PUTs, cold | 1,113 (1,084 to 1,127) | 1,160 (1,154 to 1,165) | 1,554 (1,415 to 1,620) |

| 20-80 ms store | Tarn | local disk |
| --- | --- | --- |
| `git status` with the hook (the disk has none), warm, ms | 117 (116 to 157) | 56 (47 to 58) |
| the same, first after a cold resume, ms | 512 (412 to 539) | 53 (47 to 59) |
| `npm ci` in a batch, with 179 to 203 PUTs, s | 18.8 (17.7 to 20.2) | 7.0 (6.5 to 7.5) |

The batched round is slower than the 4.1 to 4.5 s that [982f87d took on 24 cores](#results-in-a-batch).
We did not run that commit on eight, so we cannot say how much of the difference the cores explain.

### Against the targets, at ac5e2c9

| Measure | Target | Measured, by the medians | |
| --- | --- | --- | --- |
| the main job at zero store latency, warm | at most 3 times a local disk | 3.5 times | **missed** |
| the main job's p99 on 1, 5 and 25 mounts | at most 0.85 of 4370cc6's | the medians are 0.93, 0.97 and 1.01 of its; the worst runs 0.92, 0.96 and 0.99 | p99 not measured; **missed** by every run |
| its PUTs | no more than 4370cc6's | within 1.5% either way, and the ranges overlap | met, within the noise |
| cold round over warm | at most 1.1 | 1.02 to 1.05; 1.06 at worst | met |
| the same with `--drift 100` | at most 1.1 | | not measured |
| editor ready | p99 under 1 s | 1.06 to 1.13 s; eight of nine resumes took over 1 s | **missed** |
| warm stat, walk, `git status` and `rg` | each 5 times quicker than 4370cc6 | 2.1, 2.3, 1.8 and 2.4 times | **missed** |
| `git status` with the hook, warm | at most 2 times a local disk | 2.1 times | **missed** |
| the same, first after a cold resume | 0.5 s | 0.51 s; one run of three was under it | **missed** |
| eslint, warm | at most 2 times a local disk | 1.8 times; 2.02 in the worst run | met |
| pytest, warm | at most 2 times a local disk | 1.4 times | met |
| `import pandas`, warm | at most 2 times a local disk | 3.1 times | **missed** |
| the first ever read of 2,000 scattered files | under 4 s | | not measured |
| the daemons' processor time for a cold round on 1, 5 and 25 mounts | half of 4370cc6's | 0.95, 1.06 and 1.25 of it | **missed** |

## Real tools

### `git status` with its hook

[The hook](fsmonitor.md) is a setting of git's, so it has columns of its own. These are of c57a38a on
the 20-80 ms store, on a machine with other work (a load of 40 to 58 on 32 cores): the median and range of 15 resumes.

| Django, ms | local disk, no hook | Tarn with the hook | and `GIT_OPTIONAL_LOCKS=0` |
| --- | --- | --- | --- |
| warm | 40 (34 to 57) | 98 (79 to 174) | 53 (38 to 82) |
| first after a cold resume | | 463 (396 to 572) | 380 (320 to 461) |
| kernel requests | | 781 | 762 |

Without the hook it is 181,433 requests. The target of twice a local disk is missed, because git's close of
its lock file waits for a PUT ([the details](fsmonitor.md#what-is-left-of-the-wait)).

### JuiceFS

These are single runs of strict JuiceFS on the 20-80 ms store, on a machine that was at times heavily
overloaded. Take them as rough, above all the warm ones.

| seconds | cold | warm | | seconds | PUTs |
| --- | --- | --- | --- | --- | --- |
| `git-status` | 19 | 18 | `git-clone` | 420 | 6,291 |
| `rg` | 39 | 15 | `pip-install` | 521 | 5,856 |
| `eslint` | 31 | 6.7 | `npm-ci` | 130 | 5,394 |
| `pytest` | 19 | 5.9 | | | |
| `import-pandas` | 32 | 7.8 | | | |
| `cargo-build` | 6.8 | 1.4 | | | |
| `small-reads` | 14 | 14 | | | |
| `stat` | 18 | 19 | | | |
| `walk` | 37 | 41 | | | |
| `scattered` | 112 | 4.6 | | | |

## One busy workspace

    tarn-bench busy                                         # 25 mounts for 60 s
    tarn-bench busy --hot append                            # or overwrite, or replace
    tarn-bench busy --load 1,2,5,10                         # look for the knee
    tarn-bench busy --fsyncs 7500
    tarn-bench busy --overlap-fsyncs                        # threads that share a log
    tarn-bench busy --event kill --steward --plot kill.svg  # or pause, leave, join
    scripts/bench-hosts.sh --cut peers busy --event cut     # each mount in a network namespace
    scripts/bench-busy.sh                                   # every row below, that way

Operations arrive at random at a fixed rate, whether or not earlier ones have finished, and each is
timed from when it was due. Each second brings, over all mounts:

- 2,000 metadata changes: 30% renames between a private and a shared directory, 20% chmod, 15%
  create, 14% unlink, 11% mkdir and 10% rmdir. Half are in 32 directories that all mounts write,
  chosen with a Zipf skew. No name is contended.
- A 4 KiB write and a durable close of each of the 300 new files.
- 300 appends with an fsync, each to a log of the mount's own that it is not already syncing (or the
  least used of its 64), and 300 reads of other mounts' logs.
- With `--hot`, 100 writes and 100 reads of one file.

Afterwards every read is checked against the writes that were confirmed before it began, and a fresh
mount checks that the tree is exactly what the workers left. A mount that was killed, paused or cut
off may have errors and may lose what it had not synced, but nothing that it closed; its latencies
are left out. A cut is whatever `--cut-with` and `--mend-with` do on that mount's host, so it needs
[several hosts](../docs/benchmarks.md), or namespaces. The first three seconds are reported apart. A raw PUT is timed
throughout, and the processor use of the mounts, the store, the generator and each host shows which
was the limit.

### On one machine

These are of **earlier commits, on one machine** of 32 cores, with the small workspace. Each mount had a network
namespace, 2 ms from the others, and the rows ran one at a time. They are of 7222dd5 and 17fc9c6, which
came before followers and resuming. Runs are **short**, 15 to 17 s. Every
run is here, in order; those in *italics* shared the machine with other work, which took a tenth to three quarters of it.
None had a wrong answer, or an error on a mount that was not harmed. A raw PUT's p99 was 82 ms on the idle machine.

| measure, ms | target | measured | |
| --- | --- | --- | --- |
| fsync and close, p99, in nine runs with a hot file besides | 1.5x a raw PUT | 103 to 107, 1.3x | met |
| metadata changes, p99, in those | 20 | 12.8 to 15.6 | met |
| every operation, p99, in those | 300 | 98 to 104; worst 187 | met |
| a hot file, appended to: write p99; read p99 | 300 | 120, 119, 124; 111 at most | met |
| overwritten | 300 | 119, 117, 118; 105 | met |
| replaced by rename | 300 | 138, 137, 139; 115 | met |
| PUTs a second, in those, with the burst of some 400 that comes before the lane is shared | 100 | 106 to 113 | too short to tell |
| threads that fsync one file at once, p99 | 1.5x | *263, 235* | **missed** |
| the heavy-tailed store: fsync p99; a raw PUT's | | *168, 105; 689, 211* | |
| 7,500 fsyncs a second: every operation, p99 | keeps up | 111, *147* | met |
| 4 times the load | | *5,493, 122* | |
| 5 times | keeps up | *3,673, 4,230*; 2,900 to 6,000 for renames in three trial builds on the idle machine | **missed** |

**Events**, at the brief's load. A pause or a cut lasts 5 s.

| | longest stall, s (target 4) | longest backlog, s (10) | |
| --- | --- | --- | --- |
| a writer is killed | 2.4, 2.7, 2.6 | 3.0 | met |
| paused | 3.3, 3.2 | 3.6 | met |
| cut off | 3.2, 3.3 | 3.6 | met |
| cut off from its peers alone | 3.3, 3.2 | 3.6 | met |
| the steward is killed | 3.3, 2.7, 2.5 | 3.6 | met |
| paused | *3.4, 2.6* | 3.7 | met |
| cut off | 3.2, 3.3 | 3.7 | met |
| cut off from its peers alone | *3.9, 3.6* | 4.3 | met |
| | **ms (target 300)** | | |
| a mount joins | 120, 115, 117 | | met |
| a writer leaves | 114, 117, 120 | | met |
| the steward leaves | 219, 218, 225 | | met |

![Latency over time as the steward is killed, at c24a40a](plots/steward-killed.svg)

- **A failed steward's margin is thin.** The stall depends on how lately it had renewed the head. At the worst moment it is
  2.4 s to take over, 1 s of grace, 0.1 s to seal and about 0.5 s of backlog, which
  [adds up to 4](quicker-takeovers.md); no run met that moment.
- **The knee** is between four and five times the load here, going by one run at four. The kernel lets a mount make one rename between directories at
  a time, and half of these wait for the steward meanwhile, so at five times the load a lease must come within about 12 ms. It
  takes that long, we believe because this machine's processors are [shared by 25 mounts and their generators](five-times-the-load.md#on-one-machine).
- **Overlapping fsyncs.** The kernel holds a file's lock through an fsync, so a write to that file waits for the PUT before
  it, and then for its own. [No design](overlapping-fsyncs.md) that we tried gets round that.
- **The steward** used 0.8 of a core with a hot file and 1.3 at 7,500 fsyncs a second; each other mount, 0.17 and 0.4. After
  24 minutes at twice the load it held 500 MB, [two thirds of it free](steward-memory.md).
- **One slow machine delays every close**, which waits until all mounts have seen the directory's new time, unless no other
  mount has a lease on that directory. The steward's log names it.

A run of 420 s, at 002a380, made 84 PUTs a second. The comparison with a lane each has not been repeated since c24a40a, and
the pacing of the shared lane is as it was then. These figures replace a table whose rows had run four at once, which overloaded the machine and showed nothing.

### On separate machines

These are **single runs** of c461cbf, of 15 or 30 s, with a virtual machine for each mount (4 cores; 8 for the first steward) and one
for the store, 3 ms or more apart. The hypervisor took up to 39% of the worst machine's time. Every answer was right.

| measure | target | measured | |
| --- | --- | --- | --- |
| every operation, p99 | 120 ms | 104; 110 with `--frugal` | met |
| PUTs a second, with the first burst | 60 | 101; 52 with `--frugal` | **missed** by default |
| 8 times the load | keeps up | p99 26 s and growing; some mounts fell behind at 4 times, and at 6 | **missed** |
| longest stall: a writer is killed; paused | 2.5 s | 1.7; 2.0 | met |
| the steward is killed; paused | 2.5 s | **2.9**; 2.2 | **missed** when killed |

[The journal](packed-workers.md#one-busy-workspace) has what is known of the knee.

**An earlier commit, c24a40a**, was timed with a virtual machine for each mount (2 cores; 8 for the first steward)
and one for the store, some 2 ms apart. Takeovers, handovers and the kernel's caching have all changed since, and a mount
now uses more processor. The hypervisor took 7 to 42% of the worst machine's time. The loads are single runs of 20 to 60 s.

| measure | measured |
| --- | --- |
| fsync and close; metadata changes: p50, p99 | 64, 105 ms; 1.3, 9.3 ms |
| a hot file's write p99: appended to, overwritten, replaced | 130, 145, 173 ms |
| PUTs a second; p99 beyond that of a lane each | 93, against 1,498; 10 to 12 ms |
| 7,500 fsyncs a second | p99 183 ms, worst 3.1 s ([the generator's fault](unexplained-slowness.md)) |
| 5 times the load | p99 155 ms; the slowest mount fell 3.2 s behind, and caught up |
| 6 times | p99 8.1 s and growing; 417 ms on the middle mount |
| a writer is killed, paused or cut off: longest stall | 2.2 to 3.3 s |
| the steward is killed, paused or cut off, on 2 cores or 4 | 2.8 to 4.0 s in 16 runs, and **4.7** in one |
| cut off from its peers alone | **5.4 to 6.1 s**, [since mended](who-takes-over.md) |
| the longest backlog of those | 7.9 s; once a spike of 350 ms came after **14.1** |
| a mount joins or a writer leaves; the steward leaves | 126 to 158 ms; 247 to **377** ms, [since shortened](handover.md) |

The steward used 0.6 of a core and sent 20 MB a second at the brief's load, and 1.7 cores and 107 MB at five times.
Neither the store nor the generator was the limit. Any mount may become steward, and the backlog of a takeover
saturates a machine of 2 cores, so expect longer stalls there than in the table above.

**One commit point**, for comparison (`tarn-bench commit-point --seconds 10`, which runs no Tarn): writers that batch
their 300 fsyncs a second into compare-and-swaps of one object. Some 20 swaps a second win, however
many are sent.

| writers | fsync p50 | p99 | PUTs a second |
| --- | --- | --- | --- |
| 1 | 78 ms | 134 ms | 20 |
| 5 | 499 ms | 2,282 ms | 56 |
| 25 | 856 ms | 5,062 ms | 224 |

## The fleet

Resumes arrive at random and are timed from when they were due. Each has 1 to 25 mounts, five on
average, which stat and read a file and stay for 10 s. Every other one is of a used workspace. One in
twenty saves a file and is killed; that volume is resumed next, and must have the file. All volumes
share one request limit, of 3,500 writes and 5,500 reads a second.

    tarn-bench fleet --store-flag=--shared-limit            # two resumes a second
    tarn-bench fleet --small-volumes 39000 --used-volumes 1000 --resumes-per-minute 3000 --seconds 600 \
        --endpoint http://10.0.0.100:9000 --hosts 12 --rendezvous 10.0.0.1:7000 --worker 0

[Several hosts](../docs/benchmarks.md) share out the resumes and give one report. `scripts/storm.sh` does that
on one machine, runs other work beside the storm, and can throttle or swamp the store on the way.

The storm wants 15 cores or more, and ten busy workspaces 40. So on one machine some of the load is
**replayed**: `scripts/record.sh` records a minute of a real run's requests, and `tarn-bench replay` sends the
store the same kinds and sizes at the same moments, in staggered copies. That loads the store and its
limit as the mounts would. It shows nothing of how those mounts would fare, and does not back off as they do.

    scripts/record.sh busy --size small >busy.requests
    scripts/record.sh fleet --small-volumes 500 --used-volumes 200 --resumes-per-minute 600 >storm.requests

### Storms, throttling and idle mounts

Each is a **single run**, on one machine of 32 cores unless marked, with the objects in memory, no delay in the
network and no TLS to the store. No answer was wrong in any.

**The storm**, at 3,000 resumes a minute on 40,000 volumes:

| | target | 105f93f | cd879f0 | separate machines, c24a40a |
| --- | --- | --- | --- | --- |
| busy workspaces beside it | 10 | 1 real, 9 replayed | none | 10 real |
| resumes and mounts, in ten minutes | | 25,378; 127,288 | 30,250; 151,586 | 30,264; 150,686 |
| resumes left out for want of threads | none | **4,872** | 0 | 0 |
| resumes that failed; mounts that lapsed | none | 0; 0 | 0; 0 | 0; 0 |
| mount: p50, p99, worst, ms | p99 1,000 | 770, **9,703**, 40,062 | 214, 393, 818 | 284, 921, 3,100 |
| requests a mount, prefetch aside | 6 | 5.83 | 5.70 | 6.07 |

The store never throttled. The requests are about 5 on a small volume, 6 on a used one and 11 on a crashed one.

**The present code missed at the full rate on one machine**, with a p99 of 1.5 s even in its first minute. The real busy
workspace passed its audit, but its fsync p99 was 12 s. The machine ran out of process ids, at 30,000 against 26,000 before: a mount
now keeps a thread in reserve, and renews it every two seconds. The store was slow too, at 107 ms for the median replayed
request against 57. The processors were only 59% busy, with builds running for part of the time, so **we have not traced the delay**, nor
ruled out a regression. With four fifths of the storm replayed, as below, the real mounts' p99 is 419 ms.

The separate machines were twelve of 4 cores for the storm, and one of 8 for the store and for each busy
workspace. Eight of those had an fsync p99 of 135 to 246 ms. **Two fell behind**, with metadata p99s of 3.2 and
24 s; we suspect their machines, but did not find out. An earlier run there **collapsed** at 680 s, when all
ten began their audits: 219 resumes failed and 745 mounts lapsed. That has [since been mended](swamped-store.md).

**The main job in the storm**, on 5 mounts. At 6b720be, sixteen real jobs ran over and over on 20 cores of their
own. On the other 12 were the store, a real storm at a fifth of the rate, and replays of the other four fifths
and of ten busy workspaces.

    taskset -c 0-11 scripts/storm.sh /dev/shm/fleet --seconds 430 --hosts 5 --jobs 8 --job-cores 12-31 --calm 70,0 \
        --beside 'replay busy.requests --copies 10 --seconds 430' \
        --beside 'replay storm.requests --copies 4 --seconds 430' \
        -- --small-volumes 3000 --used-volumes 400 --resumes-per-minute 600

| cold round | quiet store | in the storm | target: 1.25 times |
| --- | --- | --- | --- |
| 6b720be: median, worst | 33.7, 36.2 s in 22 | 35.0, 37.9 s in 84 | **1.05** at worst |
| c24a40a, separate machines, all of it real: p50, p99 | 29.3, 35.3 s in 102 | 29.2, 35.3 s in 112 | **1.00** |

The first row has too few rounds for a p99, so it gives the worst; 14 more, partly in the storm, took up to 36.8 s.
Its jobs kept 15 of their cores busy, and so were slower than one alone in both columns. The store took about
3,000 writes a second and never throttled, and the real mounts' p99 was 419 ms. The storm and the busy workspaces
leave 2,000 writes a second. Commits race more copies since, so **about 13 rounds at once now fill the limit**.

We first tried it with the whole storm real, on 20 cores with the store and the replay. That **did not fit**:
mounts took 2.8 s at the median, 4,885 resumes were left out for want of threads, 16 failed, and the job took 47 to 57 s.
[The journal](storm-on-one-machine.md) has more.

**A store that throttles**, with limits at half of the demand or less for 50 to 100 s. A backlog at the full rate
does not fit on one machine, so these are at 100 to 700 resumes a minute.

    scripts/storm.sh /dev/shm/fleet --seconds 150 --for 100 --set '{"writes_per_second": 13, "reads_per_second": 13}' \
        -- --resumes-per-minute 100 --crash-percent 0

| | measured | |
| --- | --- | --- |
| resumes that failed; mounts that lapsed | 0 of 225; 0 at 2c2c607. 0 of 1,269; 0 at cd879f0 | met |
| back-off: attempts a mount, against 6 unthrottled | 14.5 at cd879f0; 31 at 2c2c607, whose limits were lower and lasted twice as long | met |
| renewals first: a busy workspace's metadata p99, against its fsync p99 | 5 ms, 1.8 s at cd879f0 | met |
| prefetch: reads of the hint for each mount, against 0.13 unthrottled | **0.02** at 2c2c607, from 0.79 at f054de4 | met |
| mount p99: newcomers wait their turn | 49 s, and 87 s in the longer run | |

**A store that is swamped** by too few bytes or descriptors failed none of 368 resumes at dc24f5e, where 676166e
failed 50 to 138 ([journal](swamped-store.md)). Ten cold readers in a full storm starve this machine's store of
processors, and at cd879f0 a mount lapsed in one such run of three. We have since found and fixed
[two causes](lapses-on-a-slow-store.md): with every request taking 2 to 12 s, 5 mounts lapsed before and none
after. On a store that slow, operations still time out and newcomers wait, and one that stalls for longer than a lease still lapses its mounts.

**Idle mounts** (`tarn-bench micro idle`): 25 of one used volume, at bdeee05, on a machine that was busy. About 16 MB of each
is the binary and its libraries, which they share. Each also has a shell as its sentinel, of 1.7 MB, which is not included.

| measure | target | measured | |
| --- | --- | --- | --- |
| requests of all 25; of a paused volume | 0.2 a second; none | 0.17; none | met |
| processor of each | none measurable | 0.06% of a core, for a heartbeat a second | just measurable |
| 24 that read one file, 75 s later: resident | 25 MB | 19.8 (19.2 to 22.6); proportional 3.3 | met |
| one that ran `git status` and read 9,000 files, 75 s later | 25 MB | 23.2; proportional 6.7 | met |

At c461cbf one machine held **1,000 idle mounts**, five each of 200 small volumes, which had read one file 80 s earlier.
Every one was four tasks, its sentinel included, and no thread was replaced in 20 s. Their private memory was 1.8 MB at the
median and 3.8 at most, and the daemons used 0.48 of a core between them. That is a single run.

A mount [gives up its caches](idle-memory.md) after a minute: 15 s after its work, that one held 66 MB. Before Linux
6.18 the kernel cannot be asked to forget inodes, and it would hold about 27 MB, which misses. Mount time and the cost of a
commit [stay flat](#growth) from 60,000 files to 600,000.

## The main job at the peak

    tarn-bench peak --size small                            # ten resumes a minute, on this machine
    tarn-bench peak --resumes-per-minute 300 --seconds 300 --originals /var/tmp/originals \
        --endpoint http://10.0.1.1:9000,http://10.0.1.2:9000 --hosts 40 --rendezvous 10.0.0.1:7000 --worker 0
    tarn-bench peak ... --kill-every 30                     # or --shared-limit 10000, or --target baseline

Resumes arrive at random, whether or not earlier ones have finished, and each is timed from when it was due.
Each has 1 to 25 mounts, five on average, on different [hosts](../docs/benchmarks.md), and plays the main job's cold round with all
its checks. Every resume has a volume of its own, which is a copy of a used one, and every mount has an empty cache.
A worker goes to the host that has been given the least work so far. Costs include the audit and the pause.

A kill is a `SIGKILL` of every daemon on one host, so their connections close at once, as they would not if the
machine lost power. A round that loses a worker is given up. Its other workers must finish their step without an error,
then each write a file and read the others' files.

These are **single runs** of c461cbf at 300 resumes a minute, a tenth of the peak. Forty workers and ten stores were each a virtual
machine of 8 cores, 3 ms or more apart. The stores did not sync, and ten were enough that none was among the busiest machines. The network
ran in tunnels on the workers' own cores, and for equal work one worker needed up to 1.9 times the processor time of another.
Rows marked B ran on a second such set of machines, so compare rows within a set.

| | rounds | workers busy | p50, s | p99 | worst | processor, s a round | PUTs | dollars |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nearly alone: 30 a minute | 25 | 5% | 26.2 | | 30.5 | | 4,315 | 0.022 |
| **five minutes** | 1,494 | 65% | **34.3** | **98.4** | 163 | 42.0 | 4,399 | 0.022 |
| 80 s, with no [followers](packed-workers.md#followers-may-do-harm-here) | 385 | 55% | 30.0 | 42.4 | 48.7 | 38.1 | 4,423 | 0.022 |
| B: 4370cc6, 90 s | 448 | 57% | 32.3 | 58.0 | 70.2 | 40.0 | 4,430 | 0.022 |
| B: two workers killed in 65 s | 299 of 325 | 53% | 30.1 | 50.5 | 60.6 | at most 41.1 | 4,440 | 0.022 |
| half of B, at half the rate for 60 s, limited to 5,000 writes a second | 156 | 50% | 36.2 | 48.6 | 49.7 | 38.7 | 2,766 | 0.014 |
| the other half, the same with `--frugal` | 156 | 44% | 43.4 | 59.0 | 59.8 | 40.7 | 1,025 | 0.005 |

| measure | target | measured | |
| --- | --- | --- | --- |
| the p99, against the worst round nearly alone | 1.2 times | 3.2 times, mostly in compiling | **missed** |
| workers killed: errors on surviving mounts | none | 1 in the 26 rounds that lost a worker: [a program had lost its `chmod`](../docs/known-issues.md) | **missed** |
| a shared limit of half the demand | no failure, no slower than `--frugal` | none, and 17% quicker | met, at half the scale |
| rounds an hour for each busy core | 1.5 times 4370cc6's | 86 to 93, against 90 | **missed** |
| dollars a round on `--profile s3`, five rounds on one machine | | 0.010, and 0.010 for 4370cc6 | |
| rounds beside a reader that floods their [shared disk cache](disk-cache.md) | 1.2 times slower | 1.05 to 1.11 times, with 6 GB read and not 30 | met, at that size |

No answer was wrong but for that lost `chmod`, and no mount lapsed. [The journal](packed-workers.md) traces the misses.

## Sizing

The first column is **measured**: mounting at cd879f0, and the rounds at c461cbf, [at a tenth of the peak](#the-main-job-at-the-peak). The others are
**extrapolated** from it, at S3 Standard's prices and 3,500 writes a second for each partition of a bucket,
except that mounting was measured at the brief's peak. Nothing was run on S3 itself.

| | each | the brief's fleet | 100 times that |
| --- | --- | --- | --- |
| paused volumes | no requests | none | none |
| mounting, at the peak | 2.5 PUTs, 3.3 GETs and 0.7 MB a mount | 640 PUTs, 850 GETs and 180 MB a second: $13 an hour, one partition | $1,300 an hour, 19 partitions, 18 GB a second |
| the processors for that, the store's and the generator's included | 61 ms a mount, from start to exit | 15 cores | 1,500 cores |
| the workers' process ids | 4 for an idle mount, and more while it works | 4,000 for 1,000 idle mounts (measured) | 400,000 for 100,000 |
| a full round after *every* resume, at the peak | 4,400 PUTs: $0.022 | 220,000 PUTs a second: $4,000 an hour, 63 partitions | $400,000 an hour, 6,300 partitions |
| the same on the `s3` profile | 2,000 PUTs: $0.010 | 100,000 PUTs a second: $1,800 an hour, 29 partitions | $180,000 an hour, 2,900 partitions |
| the same with `--frugal` | 1,025 PUTs: $0.005 | 51,000 PUTs a second: $940 an hour, 15 partitions | $94,000 an hour, 1,500 partitions |
| the workers for those rounds | 42 s of processor, of which the daemons use 15 | 2,100 busy cores: 400 workers of 8 cores at 65%, or 500 at 53% | 40,000 to 50,000 workers |
| what those rounds fetch | 210 GETs and 160 MB | 10,500 GETs and 8 GB a second | 800 GB a second |
| workspaces at the brief's full load | 83 PUTs and about one GET a second, once the first burst is over: $1.50 an hour | 42 to a partition | 42 to a partition |
| an idle mounted workspace | 0.17 PUTs a second: $0.003 an hour | $120 an hour and 2 partitions, if all 40,000 are | $12,000 an hour, 190 partitions |
| storage | within twice the live bytes, compressed | 1.2 PB if all are full: $27,000 a month | 120 PB |

The workers' figure includes the compilers, and the tunnels of the machines that we measured on. At 65% the slowest workers
fell behind, so leave more room than that, or place workers by the load that a machine really has.

Durable closes are the bill, and mounting is not: one partition holds the peak of mounting, but only
about one full round every two seconds beside it. A bucket splits by leading key bytes and takes its time about
it, so begin volume names with a hash, and have the bucket partitioned in advance. Start resumes no
faster than they finish, since every mount that waits for a slow store holds its threads and memory.

## The main job on several hosts

With each of 25 mounts on its own machine ([as above](#on-separate-machines), at c24a40a), three full-size resumes
in a row took 26.4, 31.1 and 34.6 s cold, and 25.0 to 27.8 s warm. Most of the spread is in the serial
unpack (19 to 26 s). Eight in a row on one machine showed no rise. Each close then waited for the steward's
machine, and now does not, but we have [not shown](unexplained-slowness.md) that this was why. Each
mount took 76 to 390 ms.

## Results: the main job

### With six copies and couriers

105f93f against ee1e07f (whose code is f054de4), three runs each, in turn, on one virtual machine of 32 cores. In
each run nine workspaces were resumed side by side, three for each number of mounts: four times each for
105f93f, and once for ee1e07f. Every answer was right in the five runs that ended.

**The first run of 105f93f is lost.** It reached our limit of eight minutes, where the others took six, and
its output went with it. The hypervisor kept the machine waiting for a fifth of that time, so it was probably
just slow, but we cannot show that nothing hung. That leaves 72 resumes: **too few for a p99. The worst took
34.1 s**, and the lost ones were surely slower.

| Cold round, s: median (least to most) | 1 mount | 5 | 25 | kept waiting by the hypervisor |
| --- | --- | --- | --- | --- |
| **105f93f**, all 24 of runs 2 and 3 | **31.2** (29.3 to 34.1) | **28.2** (26.9 to 31.0) | **26.0** (25.1 to 26.7) |  |
| run 1: ee1e07f, first resumes | 37.7 (37.6 to 38.1) | 36.8 (36.7 to 36.9) | 30.7 (30.5 to 30.7) | 361 processor-seconds |
| run 1: 105f93f, first resumes | lost | lost | lost | 2,864 |
| run 2: ee1e07f, first resumes | 32.7 (32.7 to 33.0) | 30.9 (30.5 to 31.2) | 29.3 (29.3 to 29.5) | 549 processor-seconds |
| run 2: 105f93f, first resumes | 33.4 (33.0 to 34.1) | 28.0 (27.9 to 28.2) | 26.6 (26.4 to 26.7) | 27 |
| run 3: ee1e07f, first resumes | 33.0 (32.7 to 33.0) | 29.7 (29.3 to 29.7) | 27.7 (27.7 to 27.9) | 3 processor-seconds |
| run 3: 105f93f, first resumes | 32.0 (31.8 to 32.2) | 27.1 (26.9 to 27.5) | 25.1 (25.1 to 25.3) | 19 |

Only run 3 is a like comparison, and there the first resumes were 3, 9 and 9% quicker. Against
[the 108 resumes of f054de4](#when-the-kernel-stopped-caching) on another such machine, the medians are 8, 5 and 7%
lower, and the worst 3%. On one mount, which sets the p99, the first resumes of run 2 were slower than the old code's.

- **Most of the gain is bought with requests.** [Six copies](six-copies.md) of each close in `tar` took the unpack
  from 18.6 to 19.0 s (run 3) to 15.9 to 17.8. A round makes 4,490, 4,430 and 4,030 PUTs, where it made 3,500,
  3,400 and 2,950. [With S3's latencies](#on-a-store-like-s3) those two copies would save 0.4 s, and are not sent.
- **[Couriers](couriers.md)** took `git status` in run 3's first resumes from 2.1 to 2.3 s to 1.7 to 1.9. They need
  idle processors, and `git commit` was anything from 1.9 to 3.9 s, against 2.6 to 2.9.
- **The slow resumes met their neighbours.** On 5 mounts, the third resumes of one run and the fourth of the other
  were 3 s slower than the first, each time while the workspaces of 25 mounts were compiling. Resumes that have
  no other workspace beside them [do not slow down](six-copies.md#a-slowdown-that-was-not-growth).
- A cold round took at most 1.22 times the warm one (target 1.25). JuiceFS was not run again.

To repeat it:

    for mounts in 25 5 1; do tarn-bench resume --mounts $mounts --side-by-side 3 --resumes 12 & sleep 8; done

Two single measurements, of 44a77d2 and ee1e07f in turn, on another such machine with nothing else to do:

| s | Target | ee1e07f | 44a77d2 | |
| --- | --- | --- | --- | --- |
| editor ready, 40 runs | p99 under 2 | 1.77 (1.52 to 2.31) | **1.42** (1.19 to 1.64) | all under it; too few for a p99 |
| cold walk of 60,000 files, 3 runs | 10 times JuiceFS | 10.8 (10.4 to 11.4) | **10.8** (10.7 to 10.9) | **missed**: 9 times its earlier 98.6 |

### On a store like S3

590363f on `--profile s3`, beside the default store. Each row ran at the same time as the others, on five cores of
one machine (eight for 5 and 25 mounts). Every answer was right.

| Cold round: median (least to most) | runs | s | the unpack, s | PUTs |
| --- | --- | --- | --- | --- |
| 20-80 ms, 1 mount | 3 | 28.3 (27.9 to 28.4) | 15.9 | 4,548 (4,531 to 4,564) |
| `s3`, 1 mount | 3 | 24.6 (24.4 to 25.4) | 14.3 | 1,774 (1,402 to 1,775) |
| `s3`, 1 mount, `--frugal` | 3 | 27.1 (27.0 to 27.5) | 16.3 | 976 (953 to 982) |
| `s3`, 5 mounts | 2 | 22.1, 22.4 | 14.3 | 1,843, 1,845 |
| `s3`, 25 mounts | 2 | 21.6, 21.7 | 14.3 | 1,876, 1,899 |

So racing saves 2.5 s there for 800 PUTs, where on the 20-80 ms store it saves 10 s or more for 3,500. The profile draws simultaneous requests
independently. If S3 does not, racing saves less: at `--correlation 0.5` a mount mostly sends one copy.

### With a fast log

    tarn-bench resume --target fast-log,baseline --baseline PATH

982f87d with its log on `express` and the rest at 20-80 ms, against 4370cc6 with no fast log. They ran at the same
time, on eight cores each. Every close was durable, and every answer right. This is a choice that a user makes, and not the main job's figure.

| Cold round: median (least to most) | 1 mount | 5 | 25 |
| --- | --- | --- | --- |
| 4370cc6, s | 27.8 (26.5 to 28.1) | 25.5, 25.8 | 22.5, 23.0 |
| **fast log**, s, three runs each | **12.4** (12.2 to 12.5) | **12.0** (11.8 to 12.1) | **12.1** (11.0 to 12.5) |
| its share of 4370cc6's time | 0.45 | 0.47 | 0.53 |
| 4370cc6, cents | 2.2 | 2.2 | 2.0 |
| fast log, cents | 0.15 | 0.15 | 0.20 |

**The target of a third is missed**; the cost is a tenth or less. The unpack did fall to a third, from 16.1 s to 5.2 on one mount. Of those 5.2 s, 4.1 are 500
PUTs as the local store serves them. The other phases fell only from 11.7 s to 7.2, where a local disk takes 1.8: compiling takes 3.9 s against 1.7, and
git's two steps 1.9 s against 0.05. Those phases' own closes wait for the log for under a second in all, so most of that is the kernel's round trips and cold reads from the main bucket.

### When the kernel stopped caching

f054de4 against 676166e, three runs each, in turn, on one virtual machine of 32 cores that did nothing
else. In each run nine workspaces were resumed side by side, three for each number of mounts: four times
each for f054de4, and twice for 676166e. No resume failed, and every answer was right.

| Cold round, s: median (least to most) | 1 mount | 5 | 25 | p99 of all |
| --- | --- | --- | --- | --- |
| **f054de4**, 36 resumes each | **33.9** (31.9 to 35.1) | **29.8** (28.5 to 31.3) | **28.0** (27.0 to 28.9) | **35.1** |
| 676166e, 18 each | 29.3 (28.6 to 31.5) | 26.4 (25.6 to 27.7) | 25.1 (24.4 to 25.5) | too few; worst 31.5 |
| `git status`, before and after | 0.8, 2.3 | 0.9, 2.1 | 0.8, 2.1 | |
| `git commit` | 1.5, 2.8 | 1.5, 2.6 | 1.5, 2.7 | |
| compile and link | 5.7, 7.1 | 3.4, 4.1 | 2.5, 2.6 | |
| unpack | 18.5, 18.4 | 18.7, 19.0 | 18.6, 18.7 | |

**It was 12 to 16% slower**, which is the price of [freshness that no stall can break](kernel-caching.md).
Against JuiceFS's earlier times it would now miss 2.5 times on 5 mounts as well as on 25. On 5 mounts
the fourth resume of a workspace took 1 to 2 s longer than the first in all three runs, probably for the reason above.

### Earlier, with the kernel caching

The rest are of c24a40a, with default settings unless they say otherwise. Each ran on a virtual machine of
8 AMD EPYC cores (Linux 7.3, or for a few 6.18) that held one workspace's mounts, its compilers and
its store, and did nothing else. Times are seconds, and a cell is the median (least to most) of three
runs unless it says otherwise. No resume failed, and every answer was right.

### The p99

100 resumes for each number of mounts: five on each of 20 machines.

| Cold round | 1 mount | 5 | 25 |
| --- | --- | --- | --- |
| least | 25.1 | 23.4 | 23.0 |
| median | 27.7 | 25.5 | 25.3 |
| **p99** | **31.5** | **31.0** | **32.4** |
| worst | 32.1 | 35.8 | 32.9 |
| the warm round's median | 26.1 | 24.3 | 24.4 |

Of the median, 18 s is the one `tar`, 3 to 5 s is compiling, and no other phase reaches 1.5 s.

The seven resumes over 30.5 s came from four of the machines. They made the usual number of requests,
and were slow in several phases at once, often with the warm round beside them. That looks like a busy
host under the virtual machine, but we did not prove it.

### Against the targets

| Measure | Target | 1 mount | 5 | 25 | |
| --- | --- | --- | --- | --- | --- |
| cold round over warm, median and worst of 100 | at most 1.25 | 1.06, 1.15 | 1.06, 1.17 | 1.04, 1.15 | met |
| the same with 16 archives, of 3 | | 1.17, 1.20 | 1.13, 1.19 | 1.13, 1.16 | met |
| times faster than JuiceFS, without link | 2.5 | 3.0 | 2.6 | 2.1 | **missed** on 25 |
| the same with 16 archives | | 4.8 | 4.6 | 2.7 | met |
| phases slower than JuiceFS's, the mount aside | none | none | none | none | met |

The miss is the serial `tar`. On 25 mounts the target needs the whole round in 19.6 s, and its 500
durable closes alone take 17.8. [Racing copies](racing-commits.md) of each commit took them
there from 27.6 s ([with S3's latencies](#on-a-store-like-s3), racing saves under 3 s); more copies gain little, and only a close that does not wait could remove them.

![The cold round by phase](plots/main-job-by-phase.svg)

The three took turns against one store, once on each of three machines. The bars are the medians of
each phase.

| Cold round, one tar | 1 mount | 5 | 25 |
| --- | --- | --- | --- |
| **Tarn** | **27.3** (26.0 to 27.8) | **24.4** (24.1 to 28.7) | **23.7** (23.4 to 24.5) |
| without link | 27.0 (25.7 to 27.4) | 24.2 (23.9 to 27.8) | 23.5 (23.2 to 24.3) |
| `baseline` | 41.9 (41.3 to 41.9) | 38.7 (37.5 to 39.6) | 37.8 (37.5 to 37.8) |
| JuiceFS | 106 (106 to 107) | 76.7 (71.2 to 82.9) | 56.7 (53.9 to 68.5) |
| without link | 81.9 (81.2 to 82.1) | 63.8 (59.3 to 68.2) | 49.0 (46.6 to 59.0) |

| Cold round, `--archives 16` | 1 mount | 5 | 25 |
| --- | --- | --- | --- |
| **Tarn** | **11.0** (10.1 to 11.3) | **7.9** (7.9 to 9.2) | **7.8** (7.0 to 8.1) |
| without link | 10.6 (9.7 to 10.9) | 7.7 (7.6 to 8.8) | 7.6 (6.9 to 7.9) |
| `baseline` | 16.0 (15.3 to 16.4) | 12.4 (12.0 to 12.8) | 12.9 (11.4 to 13.1) |
| JuiceFS | 76.2 (72.6 to 82.4) | 48.6 (45.3 to 49.2) | 28.1 (26.6 to 30.7) |
| without link | 51.6 (47.8 to 56.4) | 35.7 (32.8 to 35.9) | 20.6 (19.0 to 22.6) |

### What speed costs

By default that commit raced up to four copies of back-to-back commits (now [six](six-copies.md), in a long series). That gains as much as it does because
this store draws each request's latency independently; with S3's latencies it gains
[a quarter as much](#on-a-store-like-s3), and a mount sends only two. `--frugal` never sends them.

| Cold round, one tar | 1 mount | 5 | 25 | PUTs on 1, 5, 25 | dollars on 1 |
| --- | --- | --- | --- | --- | --- |
| default, median of 100 | 27.7 | 25.5 | 25.3 | 3,386, 3,415, 2,996 | 0.017 |
| `--frugal` | 38.4 (37.8 to 38.7) | 35.1 (35.0 to 35.5) | 34.5 (34.5 to 34.9) | 929, 952, 1,097 | 0.005 |
| default, heavy-tailed store | 29.9 (27.9 to 30.3) | 24.7 (24.4 to 25.2) | 23.8 (23.5 to 24.5) | 3,386, 3,427, 3,077 | 0.017 |

`baseline` made about 1,060 PUTs, and JuiceFS 4,230. So **most of the gain over `baseline` is bought
with requests**: with as few as it made, the round is only 9% quicker. On any number of mounts Tarn
made 110 to 190 GETs, for about 100 MB.

### Starting

100 runs each.

| Measure | Target for the p99 | median | p99 | worst | |
| --- | --- | --- | --- | --- | --- |
| each of 25 mounts starting together | 400 ms | 212 | **296** | 325 | met |
| from the start of a mount to the first byte | 700 ms | 257 | **326** | 327 | met |
| the same, after five mounts were killed under load | 1,000 ms | 437 | **502** | 529 | met |
| editor ready: mount, `git status`, first file | 2,000 ms | 687 | **1,047** | 1,083 | met |

On the heavy-tailed store, the slowest of 93 mounts took 472 ms.

### A large workspace

With 30 GB through a 2 GB cache, the cold round on five mounts took 29.6 s (29.6 to 29.7), against 27.3
(26.9 to 27.3) for a workspace of 2 GB. That is 8.5% more, where the target allows 10, and 99 MB
fetched against 96. The store had a second machine for these, which kept it in memory and swap.

### Growth

| | 60,000 files | 600,000 |
| --- | --- | --- |
| each of 25 mounts, ms | 212, p99 296 of 2,500 | 233, p99 315 of 200 |
| first byte, s | 0.26 (0.18 to 0.33), 100 runs | 0.30 (0.27 to 0.40), 8 runs |
| 500 durable closes (unpack), s | 18.0 | 17.7 |
| PUTs and MB uploaded in a round | 3,386 and 6.7 | 3,508 and 6.6 |
| cold round on 1 mount, s | 27.7 (25.1 to 32.1), 100 runs | 28.0 (27.6 to 28.3) |

Mount time and the cost of a commit stay flat.

## Results: in a batch

These are a user's choice, and not the figures of default settings. They are for 982f87d on the 20-80 ms
store, as medians of three runs with their range, and include the final wait for the store.

    tarn-bench tools git-clone npm-ci pip-install --target batch,disk
    tarn-bench resume --target batch,disk

| On an idle machine of 32 cores | In a batch, s | Local disk, s | Ratio | Target | PUTs |
| --- | --- | --- | --- | --- | --- |
| `git clone` of Django | 5.9 (5.8 to 6.4) | 0.51 | 11.5 | 5, **missed** | 73 (72 to 77); under 300, met |
| `npm ci` | 14.5 (14.1 to 14.7) | 5.2 | 2.8 | 2, **missed** | 148 (144 to 150) |
| `pip install` | 27.3 (27.0 to 31.1) | 8.4 | 3.3 | 2, **missed** | 355 (349 to 380) |

On 16 cores of a machine with a load of 30 to 70, the same took 7.8 (to 9.1), 26 and 40 (to 63) s. The time
goes on the kernel's requests for each part of each path, as [the journal](batches.md) shows.

| The main job, cold, on 24 cores of a busy machine | Each step a batch, s | Local disk, s | Ratio | Target | PUTs |
| --- | --- | --- | --- | --- | --- |
| 1 mount | 4.5 (4.2 to 4.7) | 1.33 | 3.4 | 3, **missed** | 126 |
| 5 mounts | 4.1 (3.8 to 4.4) | 0.89 | 4.7 | 3, **missed** | 136 |
| 25 mounts | 4.3 (3.7 to 5.9) | 0.91 | 4.7 | 3, **missed** | 250 |

Of the 3.3 s that five mounts lose to the disk, 0.7 s are the editor's fsyncs, which a batch leaves durable, and
0.85 s are mounting and cold reads. The rest is the kernel's requests, and a PUT at the end of each step.

## Results: single measurements

All are of c24a40a, [before the kernel stopped caching](#the-price-of-asking-every-time), on virtual machines of 8 AMD EPYC cores that did nothing else, with the scratch
directory in memory. The three columns of a row took turns on one machine. Cells are the median (least
to most) of three runs. Every answer was right.

| Measure | Target | Tarn | `baseline` | JuiceFS | |
| --- | --- | --- | --- | --- | --- |
| cold walk of 60,000 files, s | 10 times JuiceFS, 100 requests | **4.08** (4.04 to 4.92), 3 requests | 33.3 (28.5 to 45.0) | 98.6 (87.1 to 127) | met: 24 times |
| 500 neighbours, imported, s | 30 times, 20 GETs | **0.31** (0.28 to 0.33), 3 GETs | 1.84 (1.51 to 2.28) | 31.6 (31.3 to 31.8) | met: 101 times |
| the same, written through a mount | 30 times, 20 GETs | **0.38** (0.37 to 0.42), 4 GETs | 1.06 (1.05 to 1.15) | 29.4 (28.9 to 29.6) | met: 78 times |
| 2,000 scattered files, read last time, s | under 3 | **1.17** (1.11 to 1.41), fetching 7.4 MB to use 7.6 | | | met |
| the same, half of them new | | **4.87** (4.67 to 4.90), fetching 62 MB to use 7.8 | | | |
| bytes fetched by 25 mounts, against one | at most 2 times | **1.00** in every run | | | met |
| create, write 4 KiB, close, ms | 1.1 times a raw PUT: 51.7, p99 81.5 | **43.5**, p99 82.5 of 600 | 55.3, p99 84.3 | 58.6, p99 88.9 | met |
| append, fsync, ms | the same | **40.4**, p99 82.2 of 600 | 52.0, p99 82.3 | 55.6, p99 84.3 | met |
| mkdir a second | 5 times JuiceFS | **6,890** (5,402 to 7,308) | 2,675 (2,663 to 2,856) | 616 (579 to 659) | met: 11 times |
| rename a second | 5 times | **4,835** (4,570 to 4,988) | 1,726 (1,573 to 1,746) | 363 (317 to 435) | met: 13 times |
| unlink a second | 5 times | **6,721** (6,609 to 7,843) | 2,795 (2,746 to 2,978) | 678 (562 to 815) | met: 9.9 times |
| `rm -rf` of 30,000 files, s | 5 times | **7.28** (5.63 to 8.42) | 18.3 (15.5 to 21.6) | 70.2 (68.5 to 71.5) | met: 9.6 times |
| large write, MB/s | JuiceFS's rate, in 256 MB | **331** (321 to 343), 189 MB at most | 273 (267 to 279) | 326 (312 to 331) | a tie |
| large read, MB/s | the same | **359** (349 to 367), 192 MB at most | 370 (341 to 417) | 227 (224 to 238) | met |
| unpack 30,000 files with `--async-close`, s | under 15 | **12.4** (12.1 to 14.9) | | | met here |
| the same, on an idle machine of 32 cores | under 15 | **18.9** (18.0 to 20.2) | | | **missed** |

- **The walk, the namespace, `rm -rf` and the unpack do not wait for the store.** They wait for the
  kernel to wake the caller, 14 times for each file that `tar` makes, and what that costs depends on
  the hypervisor and the hour. The daemon [polls](round-trips.md) to spare its own waking,
  but only while a processor is idle, so these ratios are a quiet machine's.
- **Other mounts are attached** for the walk and the removal, and the index came from them.
- **A large write** moves with the machine too. On another, with the same window of uploads, it lost:
  425 MB/s (384 to 554) against JuiceFS's 534 (480 to 573). Copying a large file within the volume,
  which reads and writes at once, took 287 MB.

To repeat these, with the baseline built beside this checkout:

    git worktree add ../baseline 790fec7 && (cd ../baseline && cargo build --release -p tarn)
    all="--target tarn,baseline,juicefs --baseline ../baseline/target/release/tarn"
    tarn-bench resume $all
    tarn-bench resume $all --archives 16
    tarn-bench resume --heavy-tail
    tarn-bench resume --mount-flag=--frugal
    tarn-bench resume --resumes 100                  # or 5 on each of 20 machines
    tarn-bench resume --mounts 5 --large-mb 30000 --mount-flag=--cache-size=2G   # and 1750
    tarn-bench resume --mounts 1 --files 600000
    tarn-bench micro mount first-byte --runs 8 --files 600000
    tarn-bench micro --target tarn,juicefs
    tarn-bench micro mount first-byte first-byte-after-crash editor-ready --runs 100
    tarn-bench micro unpack --mount-flag=--async-close

## The price of asking every time

The kernel no longer caches names or attributes ([why](kernel-caching.md)). *Before* is 002d254,
the commit before that change. Cells are the median (least to most) of three runs, taken in turn.

The main job on 5 mounts with 16 archives, on an idle virtual machine of 32 cores. *After* is 9132769 with
eight threads to answer requests. We kept two: on a busy machine, eight were no quicker.

| Seconds | Before | After |
| --- | --- | --- |
| **cold round** | **9.0** (8.9 to 9.6) | **12.8** (12.1 to 13.5) |
| its `git status` | 0.66 (0.65 to 0.75) | 2.33 (1.98 to 2.66) |
| its `git commit` | 1.45 (1.43 to 1.68) | 3.03 (3.03 to 3.17) |
| its compiling | 3.07 (2.93 to 3.13) | 3.31 (3.10 to 3.42) |
| its linking | 0.33 (0.32 to 0.41) | 0.61 (0.55 to 0.64) |
| its unpacking | 1.66 (1.66 to 1.73) | 1.58 (1.50 to 1.66) |
| warm round | 7.5 (7.3 to 7.5) | 12.0 (11.2 to 12.2) |

Single measurements, with *after* at f054de4, on four cores of a machine whose others were busy. The last
column is an earlier set of three, on four cores that other work was using too.

| Measure | Before | After | On shared cores |
| --- | --- | --- | --- |
| editor ready, s | 0.71 (0.67 to 0.89) | **1.65** (1.57 to 1.68) | 0.87, then 2.00 |
| cold walk of 60,000 files, s | 4.14 (4.00 to 4.40) | **9.07** (8.15 to 9.77) | 5.4, then 16.0 |
| 500 neighbours, imported, s | 0.30 (0.25 to 0.32) | **0.49** (0.49 to 0.56) | 0.33, then 0.47 |
| mkdir a second | 7,645 (5,240 to 8,682) | 6,553 (6,504 to 7,631) | 5,872, then 5,569 |
| rename a second | 3,732 (3,314 to 5,186) | 2,989 (2,924 to 4,734) | 4,128, then 4,191 |
| unlink a second | 6,575 (4,943 to 8,197) | 6,320 (5,496 to 8,216) | 5,033, then 7,026 |
| `rm -rf` of 30,000 files, s | 4.94 (4.61 to 5.49) | 5.12 (4.96 to 6.20) | 9.6, then 11.7 |
| large write, MB/s | 405 (400 to 406) | 385 (379 to 393) | 403, then 398 |
| large read, MB/s | 434 (428 to 444) | 473 (460 to 474) | 434, then 476 |

Editor ready has a target of 2 s for its p99, and the walk one of ten times JuiceFS's speed. Both had
room to spare, and now have little or none. [Later figures](#with-six-copies-and-couriers) have the first within its target, and the walk outside.
