# Does a busy workspace keep up when its mounts have cores of their own?

On one idle machine of 32 cores, 25 real mounts stop at about 10,000 operations a second, while the steward's thread waits for a core. So one machine cannot answer these:

1. Do 25 mounts keep up with five times the load, at a p99 under 150 ms?
2. Offered twice their ceiling, do they do 80% of it, with one steward?
3. Does a silent steward among 256 real mounts cost at most 6 s, and one change of steward?

## The method

It is of 795023e3, built without link-time optimisation, on 14 virtual machines with Linux 7.3: a store, a first host of 8 cores with the steward, and twelve of 4. The least round trip was 2 ms, through tunnels that use the hosts' own cores.
**Each row is one run**, of 12 s for 25 mounts. Some host always had up to half of its time stolen. Every answer was right.

    tarn-bench busy --size small --hashed-names --drop-backlog --hosts 13 --worker I --rendezvous ... --endpoint ... --load N

| Load | Stolen from the steward's host | Operations a second | Median, ms | p99, ms | The steward's daemon, cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 9% | 2,596 | 9.5 | 131 | 1.35 |
| 2 | 1% | 5,186 | 8.0 | 137 | 1.87 |
| 3 | 3% | 7,644 | 12 | 2,494 | 2.31 |
| 5 | 2% | 11,197 of 13,000 | 483 | 6,863 | 2.49 |
| 3 | 37% | 4,829 | 405 | 8,065 | 1.63 |
| 5 | 44% | 4,428 | 6,732 | 10,655 | 1.39 |

## The answers

1. **No. They keep up with twice the load.** At three times the median holds and renames fall behind (p99 5.0 s), although no host was full. A mount's kernel makes its renames take turns, so a slow host may be enough for that. It was not traced. The guess that one machine's cores were the only limit was wrong, or these hosts are too uneven to show it.
2. **Shown only on the robbed host.** There 13,000 a second was 2.7 times the 4,829 that it had done, and it did 92% of that, with no new steward on that host.
3. **No.** With 256 mounts at the usual load, a pause of the steward for 5 s stalled a call for 23 s, and the backlog took 25 s to go. In a second run, whose logs were kept, there was one change of steward and one suspension.
   The successor took office at once, but suspended the old steward only 3 s later, and calls were still waiting for it 10 s after that. So the recovery is right, and the backlog is what is slow.
