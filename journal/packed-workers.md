# Many rounds on shared workers

Mounting had been measured at the fleet's peak, but the round that follows a resume had not. `tarn-bench peak` now runs it,
and [the benchmarks](../docs/benchmarks.md#the-main-job-at-the-peak) have the tables. We had the machines for about ten minutes, so
every figure is from a single run, and no miss below has had a second design tried against it.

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

## Rounds for each core did not improve

A round costs 38 to 42 s of processor, as it did at 4370cc6, and the daemons' part is 12 to 15 s in both. On one machine a profile gave 48% to the
compiler, 28% to the threads that answer the kernel and 10% to the daemons' other threads. No function of ours had 1%, and the largest
entries were the kernel's wake-ups and task switches. To serve 1.5 times as many rounds, the daemons would have to cost nothing. What could be had is in
the number of requests, and so in [asking the daemon for every name](kernel-caching.md).

A round now fetches 159 MB where 4370cc6 fetched 115, presumably because [all small files are fetched](cold-reads.md) once the waits outweigh them.

## Kills, and a lost `chmod`

Two kills hit 26 rounds. The 299 untouched rounds were no slower than those of the other runs on those machines, though we have no run that differs only in the kills.
The survivors exchanged files within 2.1 s. One survivor's test failed with `Permission denied`, just after the link, while another worker of its round was being killed,
and a small trial had failed in the same way. GNU ld makes its output executable after it has closed it, and nothing waits for a `chmod` to be stored. That
explains both, but we did not confirm it from the store. The benchmark still counts it as a failure. A cure would be to make a `chmod` that follows
a close durable too, at one more round trip for each link.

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
