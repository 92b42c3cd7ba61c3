# What do 30,000 forks a minute cost?

The figures are from `tarn-bench forks`, with templates of about 50,000 files and a store that takes 20 to 80 ms. The 32 cores were at a load of 75 and over, and the builds did not take turns.

## Starts

A start forks a snapshot, mounts the fork, and reads and checks a random file. The fork is then unmounted and destroyed. The store's limits for a prefix (5,500 reads and 3,500 writes a second)
are scaled by the run's share of 30,000 a minute. Of four templates, the busiest gets 48% of the starts.

A fork waited for eight round trips. It read the snapshot's head twice, looked at the new URL only after that, and checked the parent's own pin after its head. It now waits for six. The claim, the pin,
the second look and the head must stay in that order, and the name leads to the head, so six is the least for this protocol.

| | Starts a minute | Forked: median, p99 | Has read: median, p99 | GETs under the template | Of those, throttled |
| --- | --- | --- | --- | --- | --- |
| Four templates, empty caches, eight round trips | 600 | 471, 588 ms | 760, 896 ms | 14 | 0 |
| The same with six | 600 | 370, 486 | 677, 831 | 13 | 0 |
| One template, empty caches | 1,200 | 871, 5,159 | 2,063, **6,742** | 28 | 15 |
| One template, one `--cache-dir` | 1,200 | 406, 536 | 615, 790 | 8 | 0 |

Each start also makes two writes there, for its pin. Except where it was throttled, a fork had been destroyed 1.9 s after it was due, at the 99th percentile. The four commands take about 60 ms of processor,
and the daemon 30 until it has read, or 18 with a shared cache.

**Extrapolated** to 500 starts a second, that is about 45 cores. The busiest of four templates uses 57% of its reads and 14% of its writes. One template can serve 420 starts a second to empty caches, and 690
to workers that share one. Empty caches fetch 3.7 MB each, or 1.8 GB a second.

Two runs at 3,000 a minute failed, as `tarn destroy` had no reply from the store within its 4 s. In a third, the store's threads ran for 10 s and waited 230 s for a processor. That rate needs an idle machine.

## Collecting a template

`tarn gc` reads each pin, and then its fork's head. Nothing cheaper tells that a fork has gone without taking its pin away.

| 4,000 forks, three runs | Seconds |
| --- | --- |
| 16 forks at once | 29.3 to 30.3 |
| 256 at once | 5.5 to 5.8 |
| And beside the compaction, which is repeated if a pin was stale | 3.9 to 4.7 |

The prefix's limit would allow the reads in 0.7 s, but starts need it too. A collection with no forks takes about 3 s.

## Space

Thresholds for compaction counted inherited bytes, and were never under 8 MB, so a small fork of a large template kept most of what it overwrote. Lowering them for all of a session would have
busy forks copy the index every few seconds. So the lower one holds only as the volume is closed, and only if the garbage exceeds the copy of the index that a compaction gives the fork.

| Stored over live, history apart, with an output of 4 MiB | Before | After |
| --- | --- | --- |
| One fork, which replaces it in each of four sessions | 1.0 to 3.0 | 1.0 to 1.4 |
| A new fork that replaces it three times | 1.0 to 1.4 | 1.4 |
| A chain of four such forks, together | 5.2 | 5.6 |

The 0.4 is the index. Replacing an inherited file counts as freeing bytes though it frees none, so some forks now copy the index for nothing. What a point of the history needs stays in the bucket
either way, and a fork whose last mount is killed is not compacted then.

**A chain is not mended.** A pin keeps all that its parent had, so each link adds its whole output for as long as the last lives. Forks would have to narrow their pins, and pass that on to retired ancestors. That
changes the protocol which keeps their data safe, and was not attempted.
