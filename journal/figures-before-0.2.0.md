# The benchmarks before 0.2.0

This is the page as it stood until [0.2.0 was measured](figures-of-0.2.0.md), with its commits and its missed targets. Its "last release" is a8b8603e.

Figures are of commit **53cccdcd** unless they name another. They are from release builds on one virtual machine of 32 cores (AMD EPYC, Linux 6.18), and no answer was wrong.
A run then turned on git's hook and untracked cache, which it no longer does. With the other fixes, that has made its cold round on five mounts [26% longer](cost-of-correctness.md).
[The journal](figures-of-53cccdcd.md) has every run and the exact commands, which are like these:

    tarn-bench resume --cold-only --target tarn,run,disk,baseline --baseline OLD
    tarn-bench tools git-status rg stat import-pandas --target disk,tarn,run,juicefs

`tarn-bench` knows a filesystem only through its command line, POSIX calls and real programs, and checks every answer. `scripts/figures.sh` runs a longer series, and `scripts/figures-on-hosts.sh` the loads that need several machines.

The store is [our own S3 service](../docs/local-store.md), which takes 20 to 80 ms a request and has S3's rate limits and prices. [A fast log](../docs/settings.md#a-fast-log) is in a second one, which imitates S3 Express.
**Nothing was run on S3 itself.** Every mount is a new process, run as root, with an empty cache. `resume`, `peak`, `tools` and `bulk` run their tools as an ordinary user, but the figures of 53cccdcd and earlier are root's, as with `--user 0`. Beside Tarn are:

- **a8b8603e**, the last release, and **790fec7**, the first commit that ran the main job.
- **JuiceFS** 1.4.2, which uploads at every close. With its kernel caches off it is as fresh as Tarn. Its metadata is in a local Redis that never syncs, which favours it.
- **A local disk**: one directory that all workers share. It is never cold and does not sync at close, so it shows what the tools themselves cost.

## The main job

The main job resumes a paused workspace of 60,000 files on 1, 5 or 25 mounts, and does one cold *round* of work in it. One mount is the editor, which runs `git status`, saves 20 files with fsync, and unpacks 500 with `tar`.
The others compile 200 objects, link ten programs and run 50 tests, and the editor commits. A round is timed from the mount command to the commit, and *editor ready* to the end of `git status`.

| Seconds: median (worst) of three | 1 mount | 5 mounts | 25 mounts | Editor ready on 5 | PUTs on 5 | Cents on 5 |
| --- | --- | --- | --- | --- | --- | --- |
| **Tarn by default** | **27.5** (28.5) | **24.4** (24.5) | **24.0** (24.4) | 1.20 (1.27) | 4,540 | 2.3 |
| a8b8603e, in turn with it | 27.1 (27.4) | 24.5 (24.6) | 24.2 (24.4) | 1.11 (1.16) | 4,513 | 2.3 |
| 790fec7 | | 37.4 (38.6) | | 1.80 (2.01) | 1,024 | 0.53 |
| Tarn with a fast log | | 14.0 (14.4) | | 1.27 (1.80) | 1,164 | 0.16 |
| Tarn, each worker in [a run](../docs/run.md) | 5.34 (5.42) | 4.55 (5.09), of 100 | 4.00 (4.04) | 0.68 (0.80) | 197 | 0.10 |
| JuiceFS with its defaults | | 56.5 (57.0) | | 1.36 (1.37) | 4,240 | 2.2 |
| JuiceFS with its caches off | | 66.1, once | | 3.88 | 4,317 | 2.2 |
| A local disk | 1.87 (1.96) | 1.09 (1.10) | 0.69 (0.71) | 0.02 (0.03) | | |

**The default is no quicker than a8b8603e**, and on 5 and 25 mounts its daemons use 15% and 11% more processor time. The unpack takes 16 s of its round, since one thread waits for 500 durable closes.
In runs the unpack takes 0.6 s, and the p99 on five mounts is **5.04 s**. No other cell has enough rounds for a p99. The default's [was 31, 29 and 28 s at 0858e43](earlier-figures.md#the-main-job-at-0858e43).

The runs and the disk had the whole machine. The other rounds mostly wait, so their series ran side by side, on eight pinned cores and with a store each.
The two of JuiceFS shared their eight. So did the series on one mount and that of the fast log and 790fec7.

## Real tools

Each tool ran on eight pinned cores, beside other series. It had run once before its volume was paused, so *cold* is its first run after a resume, and *warm* its second.
A run's time includes its start and end. JuiceFS had its caches off, and ran the four tools once, at the same time.

| Seconds: median (worst) of three | Local disk | **By default, warm** | cold | In a run, warm | cold | JuiceFS, warm | cold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `git status` in Django | 0.052 (0.053) | 1.69 (1.74) | 2.09 (2.18) | 0.14 (0.14) | 0.42 (0.50) | 17.0 | 16.6 |
| 10,000 stats, six names deep | 0.020 (0.022) | 1.96 (2.11) | 1.89 (2.44) | 0.064 (0.066) | 0.14 (0.14) | 26.2 | 27.0 |
| `rg` over Django | 0.045 (0.049) | 1.59 (2.64) | 2.84 (3.59) | 1.53 (1.72) | 2.10 (2.58) | 13.3 | 53.6 |
| `import pandas` | 0.46 (0.57) | 1.31 (1.35) | 2.03 (2.09) | 1.04 (1.17) | 1.77 (1.82) | 7.88 | 30.1 |

An installer takes its packages from a local cache, and its files are read back through a new mount.

| Seconds: median (worst) of three | Local disk | By default (0858e43, once) | In a run |
| --- | --- | --- | --- |
| `git clone` of Django | 0.97 (1.58) | 247 | 4.04 (4.10) |
| `pnpm install` | 1.12 (1.16) | | 5.08 (5.60) |
| `npm ci` | 5.94 (6.89) | 73.5 | 10.4 (11.6) |

## Against the targets

*Over* means divided by. A round's three values are for 1, 5 and 25 mounts, and are medians unless marked.

| | Target | Measured | |
| --- | --- | --- | --- |
| [**By default**](between-two-puts.md): a round, over a8b8603e's | 0.9 | 1.01; 1.00; 0.99 | **missed** |
| On five mounts, over its floor of 19.2 s | 1.15 | 1.27 | **missed** |
| Its PUTs, over a8b8603e's | 1 | 1.00; 1.01; 1.09 | **missed** |
| With a fast log, over a8b8603e's [earlier 15.2 s](fast-log.md#figures) | 0.6 | 0.92 | **missed** |
| [A large file's](large-files.md) rates of write and warm read, over a8b8603e's (1e56293c) | 3; 4 | 1.4; 1.3 | **missed** |
| [A large file's](fast-streams.md) rate of cold read over JuiceFS's (`micro large`) | 2 | 2.8 | met |
| The same by 16 readers; its rate of write | 2; 2 | 0.7; 1.0 | **missed** |
| Warm random reads of 4 KiB a second (1e56293c) | 20,000 | 10,179 | **missed** |
| [**In a run**](run-waits.md): a round, s | p99: 4.5; 4.1; 4.0 | 5.3; p99 5.0; 4.0 | **missed**; no p99 on 25 |
| Its PUTs | 250 | 178; 197; 239 | met |
| Its processor time, over a disk's | 1.6 | 1.5; 1.7; 2.0 | **missed** on 5 and 25 |
| Editor ready, s | p99: 0.5 | 0.60; p99 0.80; 0.74 | **missed** |
| `git clone` and `pnpm install`, over a disk's | 6 | 4.2; 4.5 | met |
| `git switch` and `uv pip install` (d34118d7, once) | 6 | 6.5; 34 | **missed** |
| `npm ci` | 1.5 | 1.75 | **missed** |
| `./configure` (d34118d7, once) | 1.5 | 1.2 | met |
| Warm `git status`, `stat`, `rg` and `import pandas` | 2; 3; 6; 1.5 | 2.6; 3.1; 34; 2.3 | **missed** |
| A terminal's echo with nothing pending, ms (ed9fcf04) | 1 | 0.54; p99 1.6 | met by the median |
| Its p99 during an install, ms (ed9fcf04) | two PUTs | 157 | met if they are slow (160), **missed** if typical (102) |
| Of 50 `git add`s, those that a polling prompt fails (541314ee, once) | a disk's 2 | 4, and 16 by default | **missed** |

## One busy workspace

From here on, figures are **measured at d99948a6** unless they say otherwise. The virtual machines were 2 ms apart, ran their network on their own cores, and differed in speed by two times or more.
[The journal](ten-times-the-fleet.md) has the commands, every run, and each miss's cause.

Twenty-five mounts, on a machine each, share a *design load* of 2,000 metadata changes, 300 fsyncs and 300 reads a second. Half of the changes are in 32 directories that all write, and names begin with a hash.
Each operation is timed from when it was due, and every answer was right. A cell lists every run of 10 s.

These options of `tarn-bench busy` show most of its limits on one machine:

| Option | What it does |
| --- | --- |
| `--round-trip MS` | Delays the packets between mounts, but not those to the store. |
| `--hot-mount TIMES`, `--zipf` | Share the load unevenly among the mounts. |
| `--hot replace`, `overwrite` or `append` | Adds one file that every mount writes and reads. |
| `--target run` | Makes each mount's calls in a [run](../docs/run.md). |
| `--direct` | Makes them inside each daemon, with the kernel's locks imitated, so that a few cores can load the steward. |
| `--event throttle` | Has the store allow only 30 requests a second for a while. |
| `--drop-backlog` | Ends an overloaded run on time. Its figure is then *operations done*. |

| Times the design load | 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| Every operation: p99, ms | 171 | 196; 605 | 386; 2,440 | 4,034 | 6,583 |
| At a8b8603e, in turn | 166 | 176; 176 | 181; 195 | 266 | 12,219 |

**The target, under 200 ms at ten times the load, is missed.** Separate machines have not been measured since. On one machine of 32 cores, [near dbbe7357](what-a-busy-workspace-runs-out-of.md), in runs of 7 to 10 s:

| | Every run |
| --- | --- |
| 25 mounts 2 ms apart, at the design load: p99 | 111 ms, and under `tarn run` 104 |
| At three times that; at four, with no delay | 131 ms; **falls behind** |
| With `--direct`, at five times; at ten, with no delay | 115 ms; **falls behind**, with the steward's thread full |
| Offered eight times the load: operations a second | 9,796, where the most was 10,151 |
| Cached mounts at three times the load, with no delay | **fall behind**, at 3,846 a second |
| One mount with 1,040 operations and 240 renames a second, 2 ms from five others: p99 | 108; 111 ms, under `tarn run` 74; 87, and cached 145; 525 |
| Ten mounts overwrite one file 300 times a second, 1 and 2 ms apart: p99 | 171; 189 ms, and 245; 251; 257; 263 |
| They replace it by rename instead | 353; 434 ms, and **fall behind** |
| The longest call when the steward falls silent, among 25 mounts | 2.4 s, and under `tarn run` 2.6 |
| Among 256 real mounts [on 13 machines](busy-on-separate-machines.md), one run | **23 s** |
| Among 256 with `--direct`, [at a97a9e78](busy-workspace-on-32-cores.md) | 3.1 s |

## The main job at the peak

Resumes arrive at random on ten workers of 8 cores. Each plays a checked cold round on a volume of its own, with five mounts on average, and is timed from when it was due. *Kills* end every mount on one worker
every 30 s, and the rounds that they hit are not timed. **Each row is a single run.** No answer was wrong, and no surviving mount saw an error.

| | Resumes a minute | Rounds | Median, s | p99, s | PUTs a round | Cents |
| --- | --- | --- | --- | --- | --- | --- |
| By default, nearly alone | 15 | 14 | 27.4 | 47.5 at worst | 4,159 | 2.1 |
| **Packed, with kills** | 120 | 107 | 41.0 | **67.5** | 4,351 | 2.2 |
| The same without followers | 120 | 111 | 35.3 | 52.4 | 4,425 | 2.2 |
| Under `tarn run`, nearly alone | 15 | 14 | 6.5 | 11.9 at worst | 184 | 0.10 |
| Half as packed, with kills | 60 | 94 | 7.4 | 26.0 at worst | 183 | 0.10 |
| **Packed, with kills** | 120 | 178 | 9.1 | **36.3** | 190 | 0.10 |
| The same without followers | 120 | 171 | 9.5 | 30.3 | 191 | 0.10 |
| With followers, less the slowest worker | 108 | 149 | 8.2 | 13.5 | 183 | 0.10 |

A run meets its target of 0.15 cents, and **misses its p99 of 6 s**. The p99 over the worst round alone is 1.4 by default and 3.1 in runs, so **both miss 1.2**. Builds that meet on a worker share its cores.
The hypervisor also withheld a third of one worker's time, and that worker made the runs' tail. It slowed the rounds alone too, which flatters those ratios.

At a4865b59, [one machine of 32 cores](full-workers.md) was packed likewise, with cached mounts of forks, and kills. In two runs of 54 and 40 rounds, the median was 6.8 and 8.4 s and the worst **10.1 and 15.5 s**. On local disks, the first run's arrivals took 2.3 s at worst.

## Scale

| | Target | Measured | |
| --- | --- | --- | --- |
| 256 mounts of 1,000,000 files, with 200 deaths in two minutes | the promises hold | no loss or wrong answer in two runs, of 788,168 operations | met |
| The longest operation there, apart from waits for locks | 2.5 s | 18; 40 s, after a machine vanished | **missed** |
| `--fork-of` and a first read, [on one machine](full-workers.md#starts) at a4865b59: p99 | 0.5 s at 30,000 a minute | 0.29 s at 6,000; no end in 45 s at 15,000 | **not shown** |
| 1,000 forks of one template at once there, until the last has read | 5 s | 7.6; 9.1 s, with no request throttled | **missed** |
| `git status` of 500,000 files, in a run just resumed | 2 s | 3.5; 4.3; 4.4 s, and 0.7 on a disk | **missed** |
| `grep -r` of 200,000, likewise | 5 times a disk's | 35.5; 35.8; 36.6 s, or 28 times | **missed** |

At b94ab51c one machine held 1,000 [dormant mounts](dormancy.md), at a median of 5.6 MB.

## inotify events

`tarn-bench micro events` saves a file by a rename on one mount, and times its event on another. A third is the steward.
In three runs of 40 saves on 32 idle cores, **the medians were 0.8 to 1.1 ms**, and the worst saves took 4, 7 and 24 ms. Nothing crossed a wire.

## Comparing and merging

A fork of a volume of a million small files has changed 100, all over it. It is compared with a sibling, and merged into a mount of that which has just come up. The figures are of 32f5cccf, on 32 idle cores, from three runs of `tarn-bench size merge --files 1000000`.

| Seconds: median (worst) of nine | | Target |
| --- | --- | --- |
| `tarn diff` | 0.64 (0.76) | |
| `tarn merge` | 1.78 (1.97) | 2: met |
| The same again, with nothing new | 0.58 (0.65) | |

## SQLite in WAL mode

One Python program on each mount reads or inserts one row at a time, for 3 s. The figures are from three runs of `tarn-bench micro sqlite-alone sqlite-shared`, on 32 idle cores.

| Each second: median (worst) | Tarn | A local disk |
| --- | --- | --- |
| One mount: queries | 11,200 (10,874) | 185,000 |
| One mount: opens, each with a query and a close | 127 (122) | 2,850 |
| One mount: unsynced commits | 1,861 (1,861) | 47,000 |
| One mount: synced commits | 33 (32) | 4,550 |
| Unsynced commits, beside another mount's idle connection | 896 (866) | |
| Queries of three mounts together | 983 (847) | |
| Queries, beside another mount that commits without pause | 332 (330) | |
| Synced commits, beside another mount that reads without pause | 13 (12.6) | |
| Synced commits of three mounts together | 13 (11.5) | |

## Client-side encryption

The main job in runs, on five mounts, takes no longer with [a key](../docs/encryption.md). The figures are of a tree just before 71796df9, on 32 idle cores, from twelve rounds each of `tarn-bench resume --cold-only --mounts 5 --target run`, in turn with and without `TARN_KEY`.

| Medians of four sets of three rounds, and the worst round | No key | With a key |
| --- | --- | --- |
| A cold round, seconds | 4.62 to 4.98 (5.02) | 4.56 to 4.73 (4.91) |
| The daemons' processor time, seconds | 8.38 to 9.00 (9.27) | 8.05 to 8.68 (8.91) |

Large files have been measured [only roughly](client-side-encryption.md#large-files). There a key left writes as they were, but **cold and random reads missed the target of 10%**.

## Sizing

This table is **extrapolated** from the packed runs to 3,000 rounds a minute, at S3 Standard's prices and 3,500 writes a second for each partition of a bucket.

| | By default | Under `tarn run` |
| --- | --- | --- |
| Cores, 60 to 70% busy, for the waits above | 2,000 | 2,000 to 2,400 |
| PUTs a second | 218,000 | 10,000 |
| Partitions for those; with as many deletions | 63; 125 | 3; 6 |
| Requests, dollars an hour | 3,900 | 180 |

Rounds fetch about 8 GB a second into empty caches. Starting and ending 30,000 forks a minute keeps about 60 cores busy, on five machines of 32. That makes 5,000 reads and 1,500 writes a second under their templates' prefixes, which is nearly one partition's reads.
With `--frugal`, a default round made 968 PUTs at 9e56ee8.

A workspace at the design load made 55 PUTs a second at 30fa6e1, which is $1 an hour. A paused or dormant one makes none.
Storage is within twice the live bytes, besides [history](../docs/snapshots.md#undo), so 400,000 workspaces of 30 GB hold about 12 PB, at $270,000 a month.

S3 counts each deleted key as a write, and every segment is deleted, so the larger number of partitions is the safe one. A fast log's segments count there too, since they are deleted from both buckets.

Durable closes are the bill. A bucket splits slowly and by leading key bytes, so begin volume names with a hash, and have it partitioned in advance.
Start resumes no faster than they finish, since a mount that waits for a slow store holds its threads and memory.
