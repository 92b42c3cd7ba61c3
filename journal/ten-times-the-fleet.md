# Does the larger fleet hold on separate machines?

One machine of 32 cores left these questions open.

1. **Where is a busy workspace's ceiling with hashed names?** Ten times the load needs [some 35 cores for the mounts alone](fan-out.md#the-renames). It takes 25 small machines and a store.
2. **What is the main job's p99 on packed workers, with one killed every 30 s,** by default and under `tarn run`? A round's mounts must be on different workers, and a kill must leave most rounds alone. That takes about a dozen workers.
3. **Do the promises hold with 256 real mounts of a million files, which die in bursts?** So many have only been simulated. The same dozen will do.
4. **Can forks start at 30,000 a minute?** That was [extrapolated](many-forks.md#starts) to 45 cores without the stores. The same dozen will do.

All figures are of d99948a6, on Linux 7.3, and [the benchmarks](figures-before-0.2.0.md#one-busy-workspace) have the tables. Round trips took about 2 ms, and the stores did not sync.
**Nothing here was mended, and no design was tried against these misses.** Each command also had `--hosts`, `--worker`, `--rendezvous` and `--endpoint`.

## The busy workspace

    tarn-bench busy --size small --seconds 10 --hashed-names --target tarn,baseline --load 1,2,3 --seed 81101    # then 2,3,4 and 6, with the next seeds

The steward's machine had 8 cores, and the others 4. The hypervisor withheld up to 17% of the steward's time, and more in the new build's turns.

| Median, ms: now (a8b8603e) | 1 | 2 | 3 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| `chmod` | 4.0 (1.4) | 5.3; 7.3 (1.2) | 7.8; 8.2 (1.1) | 709 (1.1) | 914 (1.1) |
| `rename` | 7.1 (4.3) | 10; 16 (4.0; 4.5) | 25; 928 (4.0; 4.6) | 3,079 (7.8) | 2,622 (7.7) |
| The steward's daemon, cores | 1.2 (0.7) | 1.9; 2.0 (1.2) | 2.3; 2.4 (1.5) | 2.5 (1.9) | 2.6 (2.0) |

Renames queue first, as [on one machine](fan-out.md#the-renames), though the other machines were a fifth busy. A rename now takes two round trips where it took one, and each swells with the load.
**The roofline:** a mount makes 24 renames a second for each multiple of the load, one at a time. At 7.1 ms each that allows six times, and two bare round trips would allow nine. So this network cannot reach ten without saving one.
We expected the steward's one task to be full, but at six times its thread was 67% busy, with a flat profile. The tunnels on its machine were as busy.

## Packed workers

    tarn-bench peak --seed 82201 --target run --seconds 125 --kill-every 30 --resumes-per-minute 120    # and `tarn`; alone, 15 a minute for 65 s

There were ten workers of 8 cores and three stores of 4. Ten were too few for the default: four kills hit half of its 224 rounds, so its p99 is the second worst round.

- **In runs, one machine made the tail.** It lost 32 to 39% of its time, and held up 21 of the 23 slowest rounds of the three packed runs. The scheduler gives such a host less work, but never none.
  Without that machine, at the same packing, the p99 was 13.5 s. All eight slowest rounds were then on another, which lost 24%. No round was timed alone on those nine.
- **By default, compiling made it,** with a p99 of 34 s against a median of 2.9 alone, on a worker that was 89% busy. The scheduler counts only finished rounds as work done, so it seems to overload hosts that lose few.
- **The roofline.** A build fills a worker's 8 cores for 2.2 s even in a run. At 120 a minute each worker gets one every 5 s, so many meet, and each meeting adds up to 2.2 s where 1.2 times allows 1.3. A round alone already took 6.5 s here.
- **Followers do not win on packed workers.** By default the run without them was quicker throughout, as in [every earlier pair](packed-workers.md#followers-on-equal-terms). In runs they won the median `git status`, 0.55 s against 0.78, and little else.
  Each is one pair, with followers first. They still [win on an idle machine](run-waits.md#followers-on-packed-workers), and have not been removed.

## 256 mounts of a million files

    tarn-checker record --index I --nodes 256 --seconds 120 --seed 83302 --rest-ms 500 ...

Ten machines of 8 cores held the mounts. The volume began with a million files in `ballast`, of which each mount read one every two seconds, with a skew. All 10,434 reads that succeeded on the nine machines that survived were right, and 42 met a killed daemon.
From 30 s on, each daemon was killed with a chance of one in eight every 15 s, and mounted again. At 73 s one machine lost its network and its power. Clocks were set beforehand, ended within 5 ms, and were judged with a bound of 10.

**The judge found no loss and no wrong answer** in 374,568 operations on 432 mounts, and both runs of fsck passed. Nothing was paused and the store stayed up, so promises 4 and 5 were not tried.
Before the deaths the mounts made 4,500 operations a second, with a median of 13 ms and a p99 of about 0.5 s.

**It did report 23 hung mounts, and we first believed it.** None had a call pending. The checker's thread for large files rests for up to 0.6 s times the number of mounts, which outlasts the 120 s that it is given to stop. A rest now ends when told to.

**The stalls are real.** The steward was on the machine that vanished, and a burst of kills came 3 s later. Six stewards then began, 1.6 s apart. One was killed, and four were deposed before they had recovered, three of them by mounts that had just been started again.
Hardly an operation ended for 13 s, and the longest took 18. Four times in the run a steward also stood aside, judging its own mount stuck or its links bad. Our guess is that recovering 256 lanes outlasts the 1.6 s for which a head may stand. The roofline is one takeover, about 2.5 s.
The busiest lock changed hands only about three times a second, which was less than was asked of it, and one wait for a lock took 120 s.

**With the checker mended, the same seed and faults gave no violation of any kind** in 413,600 operations on 429 mounts. The stall was worse: sixteen stewards began in 31 s, mostly 1.4 to 1.9 s apart, and the longest operation took 40 s.
The three bursts of kills before the machine vanished had changed no steward, and cost at most 3.1 s. So the trouble is in the takeover. An export after the first run had all million files right.

## Forks

    tarn-bench forks starts --seconds 20 --starts-per-minute 15000 --shared-cache DIR --seed 87102    # 6,000 with 87101, and 30,000 with 87103

Ten workers shared four templates in two stores. At 15,000 a minute they were 26% busy, nothing was throttled, and a fork had been destroyed 2.0 s after it was due, at the p99. At 30,000 the busier store ran out of descriptors, and the run had not ended after 100 s.

With a store for each template and nine workers, 30,000 a minute ran for 15 s (seed 87104), and all 7,504 starts were right. The first read came after 0.54 s at the median, which is the roofline of about ten round trips, but 6.2 s at the p99.
Nothing was throttled, the busiest store used 2.6 of its 8 cores, and workers were up to 75% busy. We have not found what made that tail.

## Searching a large volume

    tarn-bench size grep --files 200000 --seed 84401; tarn-bench size status --files 500000 --seed 84402

Each ran on one machine of 8 cores, with its own store. Neither was profiled.

- **`git status`** takes 3.8 s even when warm, so the resume is not the cause. Each one uploads 16 MB, which we take for git's index, written again. A cold one also fetches 53 MB. A disk takes 0.7 s, and those bytes 0.7 s more on one connection.
- **`grep -r`** fetches only 43 MB, and takes 180 µs a file where a disk takes 6. Five times a disk's would be 31 µs, or about three [requests to the daemon](followers.md), and opening, reading and closing a file take more than three.
