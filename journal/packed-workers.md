# Many rounds on shared workers

Mounting had been measured at the fleet's peak, but the round that follows a resume had not. `tarn-bench peak` now runs it,
and [the benchmarks](figures-before-0.2.0.md#the-main-job-at-the-peak) have the latest table. There were two targets: a p99 within 1.2 times that of a round
alone, and 1.5 times as many rounds for each core as 4370cc6. **Both are missed**, at 1.4 times and 1.03 times with default settings.
[A later entry](packed-beside-disks.md) compares runs with the same arrivals on local disks.

The first runs, at c461cbf, were single ones on forty machines that we had for ten minutes. They come first here, with the guesses that we made from them.
[The second set of runs](#the-second-set-of-runs) tested those guesses, and tried five designs against the misses.

## The instrument

A pool of paused volumes would have to be shared between the hosts. Giving every resume its own copy of one used volume
needs no such thing: the schedule follows from the seed, and 1,500 [copies](copied-volumes.md) take seconds. The copies are hard
links, so a store serves them from memory, which flatters the store and not the workers.

The audit caught our own first mistake. Only host 0 ran the first use of its volume, so the other stores' volumes lacked two commits.

## The p99 is compiling

| Seconds: p50, p99 | nearly alone (p50, worst) | five minutes, 65% busy |
| --- | --- | --- |
| mount | 0.27, 0.31 | 0.28, 1.0 |
| `git status` | 0.69, 1.1 | 1.5, 10 |
| unpack | 17.4, 19.4 | 18.4, 28 |
| compile | 4.1, 6.0 | 7.5, **63** |
| commit | 1.4, 1.7 | 2.1, 10 |

The phases that wait for the store hardly moved at the median, and those that need a processor did. The benchmark gives every host the same work,
but they needed from 1,250 to 2,380 s of processor for it, and the hypervisor withheld up to 600 s more. The median host was 65% busy and the worst 90%.
The two that used the most had load averages of 64 and 37 over five minutes, on 8 cores, where most had under 12. We take those for the tail, though the report
does not say where each slow round ran. So the p99 grows with the length of the run, and the shorter runs' figures are too kind.

A scheduler that sees the real load should remove that backlog. We doubt that it would reach 1.2 times. Each builder runs `make -j8` on a
machine of 8 cores, so any two that meet take twice as long, and the best p99 that we saw, at 55% busy, was 1.4 times.

## Followers may do harm here

A daemon without `CAP_SYS_NICE` has no followers, so we ran once more without it. The runs differ in their length or in their machines, so this is **a suspicion and not a result**.

| | machines | busy | round: p50, p99, s | `git status` | compile | the daemons' processor, s |
| --- | --- | --- | --- | --- | --- | --- |
| followers, 300 s | A | 65% | 34.3, 98.4 | 1.5, 10 | 7.5, 63 | 15.2 |
| followers, 65 s, with kills | B | 53% | 30.1, 50.5 | 0.87, 4.6 | 6.0, 20 | 13.5 |
| **none**, 80 s | A | 55% | 30.0, **42.4** | 1.4, 4.0 | 5.3, **13** | 12.5 |
| 4370cc6, 90 s | B | 57% | 32.3, 58.0 | 1.7, 5.7 | 5.8, 16 | 14.0 |

Followers seem to help the median `git status` and to hurt the tail of compiling, where a thread in the idle class competes with eight compilers. The run that
would settle it is five minutes each way, in turn, on the same machines: `setpriv --bounding-set -sys_nice --inh-caps -sys_nice tarn-bench peak ...`.
[Runs on equal terms](#followers-on-equal-terms) later bore the suspicion out, though the effect is much smaller than this table suggests.

## Rounds for each core did not improve

A round costs 38 to 42 s of processor, as it did at 4370cc6, and the daemons' part is 12 to 15 s in both. On one machine a profile gave 48% to the
compiler, 28% to the threads that answer the kernel and 10% to the daemons' other threads. No function of ours had 1%, and the largest
entries were the kernel's wake-ups and task switches. We concluded that the daemons would have to cost nothing to serve 1.5 times as many rounds, which [was wrong](#where-a-rounds-processor-time-goes). What could be had is in
the number of requests, and so in [asking the daemon for every name](kernel-caching.md).

A round now fetches 159 MB where 4370cc6 fetched 115, presumably because [all small files are fetched](cold-reads.md) once the waits outweigh them.

## Kills, and a lost `chmod`

Two kills hit 26 rounds. The 299 untouched rounds were no slower than those of the other runs on those machines, though we have no run that differs only in the kills.
The survivors exchanged files within 2.1 s. One survivor's test failed with `Permission denied`, just after the link, while another worker of its round was being killed,
and a small trial had failed in the same way. GNU ld makes its output executable after it has closed it, and nothing waits for a `chmod` to be stored. That
explains both, but we did not confirm it from the store. The benchmark still counts it as a failure. A cure would be to make a `chmod` that follows
a close durable too, at one more round trip for each link. That is what 9f82fe8 does.

## One busy workspace

The shared lane sends two copies every 24 ms, which is 83 PUTs a second before the first burst is counted. `--frugal` sends one. It met the target of 60, with 52, and
cost 8 ms at the median of an fsync (72 to 80) and 3 ms at its p99. We left [the default](shared-lane.md) alone.

| load | stolen from the steward's machine | every operation: p50, p99, ms | the steward, cores |
| --- | --- | --- | --- |
| 1 | 18% | 4.4, 104 | 0.85 |
| 4 | 25% | 92, 5,037 | 1.8 |
| 6 | 4% | 18, 7,157 | 2.0 |
| 8 | 23% | 9,847, 26,317 | 1.9 |
| 8, with three runtime threads instead of two | 23% | 8,644, 24,633 | 2.1 |
| 8, without followers | 2% | 1,543, 8,172 | 2.1 |

The hypervisor changed more between these runs than we did, so the last row says nothing about followers. At 4 and 6 times, renames fall behind first (936 ms at the
median, when a `chmod` takes 0.9) and the rest then queue behind them. That is [the known knee](five-times-the-load.md): the kernel allows a mount one rename
between directories at a time, and half of them wait for the steward. At 8 times a mount must make 190 a second, which leaves 10 ms for each that waits, over a network with a round
trip of 3 ms or more. The steward also stays near two cores, and sends up to 150 MB a second. We did not separate the two limits, and a third thread did not help.

## An idle mount is four tasks

It was seven: the first thread, three of the runtime's, a reader, the sentinel, and a thread that was kept in tokio's pool for blocking work. That pool panics if it
is empty when the machine has no thread to give, so its thread was replaced every two seconds.

- **Blocking work has a pool of our own** (`tarn_host::blocking`), which tells its caller when there is no thread. The disk cache then misses, and a name is resolved on the
  caller's thread. The price is a rule that nothing in a daemon may use tokio's pool, so the S3 client was given our resolver.
- **The last reader ends after 30 s**, and a task waits in its place. We first meant to have the process's first thread read. But the kernel can hold up a thread that
  replies, and the sentinel acts on the death of that very thread.
- **The runtime has two threads.** This may cost large writes: 361 MB/s (320 to 461) against 449 (447 to 476) in three runs, and 450 (340 to 525) against 468 (445 to 576) in six
  more, all on a very busy machine. Large reads were equal. One thread would let a long computation hold up the leases, so we did not try it.

We counted again at about 9f82fe8, with 1,000 mounts of 200 small volumes on one machine, 105 s after the last had read a file. Every mount had four tasks, and none changed in 30 s.
Private memory was 1.5 MB at the median and 2.0 at most, the daemons used 0.46 of a core between them, and all 1,000 then answered a read. A first count after 85 s had found that a third
of the mounts' tasks changed. That is not a timer: giving back the caches after a minute makes the kernel send requests, which start a reader once, for 30 s.

## A neighbour that reads everything

The disk cache replaced the oldest slot of a set, so one large read emptied it for every workspace on the worker. A full set now takes a slot from the mount
that has the most in it. Slots unused for ten minutes go first, or paused workspaces would keep their shares for ever. We also thought of keeping only what has been read twice, but a
round reads most things once, and it is the next round that wants them.

A workspace was resumed six times through a shared cache of 2 GiB, the last three beside a reader of a 6 GiB file.

| | alone: s; MB fetched | beside the reader | what the reader read meanwhile |
| --- | --- | --- | --- |
| oldest first | 24.2 to 24.4; 19 to 30 | 24.9 to 25.5; **171** | 19 GB |
| **largest share first** | 24.7 to 25.7; 19 to 30 | 26.0 to 27.6; **13 to 16** | 6 GB |

The working set now survives, but that saved bytes and no time, since a cold round is nearly as quick as a warm one. The rows ran on different machines, and the second
was slow to read with either number of threads. On the first, the new code read at 300 MB/s.

At 1d8feb5 we ran it at full size, three times, on an otherwise idle machine. Two groups of eight cores each had a shared cache of 2 GiB and played the same six rounds, on one mount each,
which overlapped. In one group another mount also read 30 GB of random bytes, which took 80 s and outlasted the rounds. The groups changed cores for the second run.

| median round; worst, s | first run | second | third |
| --- | --- | --- | --- |
| without the reader | 28.8; 30.6 | 29.0; 30.1 | 28.5; 29.4 |
| beside the reader | 31.7; 32.6 | 31.4; 33.4 | 31.2; 33.5 |

That is 1.08 to 1.10 times at the median and 1.14 at worst, against a target of 1.2. The rounds fetched at most 0.6 MB more, so the cache kept their working set, and what they lost was processor time.

## The second set of runs

The workers were again virtual machines of 8 cores, 2 ms or more apart, with the network in tunnels on their own cores. They were quicker than the first set (30 s of processor
for a round of 4370cc6, not 40) and more alike, so **no figure here can be compared with one above**. The stores had 4 cores each, did not sync, and were about half busy when we looked.

The small runs had 8 workers, 2 stores and 84 resumes a minute for 90 s. That is 127 rounds, so their p99 is the second worst round. The machines also drifted: two runs of
one build, ten minutes apart, had p99s of 55 and 44 s. Only differences that repeat mean anything.

We lost our first four runs to a mistake. They ran back to back on one rendezvous port, so some hosts reached the previous run's leader as it exited, failed, and went on to the next
command. The hosts then played different configurations in one run without any error on the leader. Every run now gets its own port.

### Placing workers by load

The report now puts each of the slowest twentieth of the rounds down to the host that held up its worst phase. That confirmed our guess at once. With equal work
for every host, **all seven** slow rounds of one run were on the one host that needed 17.6 s of processor for a unit of work, where the quickest needed 10.1.

`--placement by-load` (9446d43), which is now the default, stands in for a platform's scheduler. Every two seconds each host reports what a unit of work has cost it so far, stolen time included, and it
gets work in inverse proportion. Builds also take turns among themselves, since each takes a whole machine. We did not place by the load of the moment, because a
builder starts to compile 20 s after it is placed. **This is the scheduler's gain and not Tarn's**: 4370cc6 gets it too.

### Followers, on equal terms

These are small runs of 109ed47 on the same machines, in the order shown.

| placement | followers | round: p50, p90, p99, s | `git status`: p50, p99 | compile: p50, p99 | the daemons' processor, s | workers busy: mean, most |
| --- | --- | --- | --- | --- | --- | --- |
| by load | yes | 31.7, 38.5, 44.1 | 1.5, 4.1 | 5.8, 15.8 | 12.0 | 75%, 82% |
| by load | none | 30.0, 35.0, 40.7 | 1.5, 3.2 | 5.5, 11.2 | 10.1 | 67%, 71% |
| equal | yes | 33.8, 43.5, **66.2** | 1.3, 5.6 | 7.8, 31.0 | 11.8 | 71%, 89% |
| equal | none | 29.8, 34.8, 39.5 | 1.5, 2.7 | 5.5, 13.0 | 9.9 | 67%, 81% |
| by load | yes | 28.4, 32.7, 36.3 | 1.1, 3.1 | 5.1, 11.2 | 10.4 | 66%, 72% |
| by load | none | 28.4, 31.2, 33.2 | 1.4, 2.4 | 4.9, 8.0 | 9.7 | 64%, 67% |

Followers lost in every pair, in the tail and in processor time, and won only the median `git status`. They ran first in each pair while the machines grew quicker, which
counts against them, but the processor time went up again each time that they came back. They now [rest for longer](followers.md) on a busy machine (ee7b258).

The table also shows that placement matters when a host is near saturation, and hardly otherwise. Without followers, equal placement was within the range of the other two runs.

### Other designs, on eight more workers

These ran in the order shown, with followers, and placed by load. The second and third were a few lines each, and were not committed.

| | round: p50, p90, p99, s | compile: p50, p99 | processor a round, s; the daemons' |
| --- | --- | --- | --- |
| 7f40554 | 34.2, 44.0, 54.7 | 6.3, 14.7 | 33.3; 12.4 |
| every thread of the daemon at a niceness of -10, with short time slices | 32.2, 39.3, 48.5 | 6.1, 20.8 | 32.6; 12.0 |
| one runtime thread instead of two, with short time slices | 29.5, 35.1, 38.9 | 5.4, 12.6 | 30.4; 10.8 |
| a local disk, one worker for each round, 24% busy | 1.7, 2.0, 2.7 | 1.5, 2.3 | 12.1 |
| the same at 140 resumes a minute for 60 s, 41% busy | 1.8, 2.0, 2.7 | 1.6, 2.4 | 12.1 |
| 7f40554 again | 30.1, 36.5, 43.5 | 5.8, 14.3 | 31.9; 11.6 |

A higher priority fell between the two runs of the unchanged code, so it showed nothing. One runtime thread saved about a second of processor in its one run. We did not take it, because
a long computation would then hold up the mount's heartbeats, and a busy steward uses both threads.

### At full size

Each row is a single run at 300 resumes a minute, placed by load, on eight stores. The rows ran one after another on the same machines, or on some of them. Two builds were made before they were
rebased, so they are named by the commits that they became. No answer was wrong, no worker failed unless it was killed, and no mount lapsed.

| | workers; busy | rounds | p50, p99, worst, s | compile: p50, p99 | processor a round, s; the daemons' | PUTs |
| --- | --- | --- | --- | --- | --- | --- |
| 9f82fe8 nearly alone, at 10 a minute | 5; 12% | 27 | 24.7, none, **28.2** | 4.1, 5.3 at worst | 27.5; 9.0 | 4,269 |
| 4370cc6, 300 s | 30; 63% | 1,494 | 29.7, 39.9, 45.8 | 4.9, 10.7 | 29.7; 10.4 | 4,416 |
| cached directory names (9e56ee8) and no followers, 300 s | 30; 58% | 1,494 | 27.7, **35.3**, 37.9 | 4.6, 8.5 | 27.5; 8.7 | 4,374 |
| the same, limited to 11,000 writes a second, 90 s | 30; 52% | 448 | 33.7, 41.8, 43.6 | 5.0, 9.7 | 28.1; 8.9 | 2,786 |
| the same, limited and with `--frugal`, 90 s | 30; 54% | 448 | 39.2, 44.7, 46.5 | 4.6, 8.2 | 27.9; 8.5 | 968 |
| **9f82fe8, default settings**, 300 s | 25; 74% | 1,494 | 29.4, **39.4**, 49.8 | 5.4, 13.0 | 28.8; 9.7 | 4,457 |
| the same with a worker killed every 30 s, 170 s | 25; 67% | 726 of 834 | 29.0, **50.8**, 57.6 | 5.3, 22.5 | at most 31.6; 9.6 | 4,448 |

So Tarn's own gain is the second row against the third: 12% off the p99 and 8% more rounds for each core, without followers. With default settings, 25 workers
give the p99 for which 4370cc6 had 30. We did not run 4370cc6 on 25, nor the resting followers against none on the same workers.

**The limit** is met, but the run was short. Its rounds spent more PUTs than a sustained 11,000 a second would allow them (2,200), since the limit also had the start and the end of the run to spend.

**Kills** hit 108 rounds, and their 758 surviving mounts saw no error and exchanged files within 2.3 s. The other rounds kept their median, but **their p99 rose**. We put that down to our scheduler.
It counted a killed worker's part as done, so a host that was killed early looked quick and was given too much. Of the 37 slowest rounds, 31 were on the first two hosts to be killed, and the first was 89%
busy where the mean was 67%. The mistake is mended (0fb08d7), but this run was not repeated, so it does not show that the other rounds are unaffected.

### Why the p99 still misses

We had expected a local disk under the same packing to show a tail that no filesystem could remove. It did not: its p99 is one second over its median. The same build that takes a disk 1.5 s
takes Tarn 4 s alone, and occupies all eight cores for most of that. So builds meet far more often, and two that meet take twice as long. Compiling accounts for 8 of the 11 s by which the p99 exceeds the
worst round alone, if percentiles of phases may be subtracted, and the unpack, which waits for the store, for less than one. We did not run the disk at 70% busy.

Both misses therefore have one cause, which is the processor time of a round.

### Where a round's processor time goes

A round costs 12 s on a local disk and 28 to 29 s on Tarn. The target of 1.5 times is 19.8 s, so it is not out of reach in principle, as we had thought. The daemons use 9 to 10 s. The other 7 s are
the programs' side of each request to the daemon, and the machines' tunnels and their own agent, which used 0.6 of a core on the one worker that we looked at. We did not separate those.

We profiled three rounds on five mounts each at 109ed47, on one machine.

| a round, s | |
| --- | --- |
| the threads that answer the kernel, and the escorts | 8.8 |
| links between mounts: TLS and their system calls, for batches and bytes | 0.7 |
| the runtime's threads going to sleep and waking | 0.6 |
| 4,400 PUTs, with signing, hashing and sending | about 0.55 |
| writing the disk cache | 0.26 |
| applying batches, and the steward | about 0.3 |
| everything else, with no item over 0.2 | about 2 |

All that lies outside the kernel's path is 4.4 s, and its largest item is 2% of a round, so we left it alone. **The miss is in the number of requests from the kernel and the price of each.**
Caching the names of directories and dropping followers together gave the 8% above.

The 44 MB more that a round fetches than at 4370cc6 are mostly [the small files](cold-reads.md), as we had presumed. A builder misses on about twenty scattered files, one after another, and after five to seven it fetches
all 70 MB. In a trace, its later misses then took 3 ms each instead of 70. With that switched off, three pairs of runs fetched 125 MB against 160, and the daemons used no less processor (13.4 to 14.2 s
against 12.6 to 13.7, on a busy machine). We kept it.
