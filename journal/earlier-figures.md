# Earlier figures

These are the benchmarks' results for older commits, as they were written at the time, with the targets of the time.
Each section names its commit. [The benchmarks](../docs/benchmarks.md) have the method and
[the present figures](../docs/benchmarks.md#the-present-figures). `baseline` here is the tag of that name, which is
790fec741c52d7745e2f3319495eb4abde7e4e8d.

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

![The cold round by phase](../docs/plots/main-job.svg)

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
