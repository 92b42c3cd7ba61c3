# Which allocator a daemon should have

**The problem.** A daemon that kept replacing files had grown from 215 to 276 MB in 16 minutes, and had not under jemalloc. Another trial had favoured mimalloc, and [a third](run-waits.md) had not.

We ran one build under five allocators, which were preloaded into the daemon alone, or chosen by `MALLOC_ARENA_MAX`.

- **Churn.** One mount replaces and checks 60 files a second, of 190 MB in all, for 15 minutes, and then sleeps. This is one run each, side by side on three shared cores, so its processor times are rough. jemalloc had its background threads.
- **Busy.** `tarn-bench busy --size small --mounts 12 --seconds 6 --warm-up 1 --load 8 --drop-backlog`, three runs each in turn, on an idle machine of 32 cores.
- **Reads.** Eight readers of a file of 1 GiB that is in the disk cache, in the same runs.

| | glibc 2.36 | One arena | Two arenas | jemalloc 5.3 | mimalloc 2.0.9 |
| --- | --- | --- | --- | --- | --- |
| Churn: its own memory in minutes 6 to 15, MB | 238 to 277 | 169 to 177 | | 193 to 234 | 168 to 200 |
| Churn: dormant afterwards, MB | 28.8 | 11.8 | | 9.5 | 11.6 |
| Churn: processor, s | 254 | 262 | | 255 | 284 |
| Busy: thousands of operations a second | 11.2 to 12.0 | 8.3 to 8.9 | 10.0 to 10.9 | 12.0 to 12.4 | 11.1 to 12.8 |
| Reads, GB/s | 3.1 to 3.2 | 1.9 | 2.4 to 2.7 | 3.8 to 4.4 | 3.9 to 4.4 |
| Reads: the daemon's peak, MB | 276 to 291 | 164 to 178 | 175 to 184 | 273 to 300 | 259 to 270 |

**Wrong guesses.** Under glibc the memory does not keep growing in this time: it wanders around 250 MB from the fifth minute on. And one arena, which needs no library and looked best by memory alone, costs a quarter of the operations and two fifths of the reads.

**Where it stands.** jemalloc is no slower than glibc in any row, and a mount that has been this busy sleeps in a third as much. So we linked it in, with its default settings, and purged it wherever glibc is trimmed.
But most mounts do one small task. After that, a dormant mount and its sentinel held 6.9 to 7.2 MB of their own, against 4.6 to 5.4 with glibc (`tarn-bench idle --size small --mounts 6 --seconds 110`, one run each).
The limit is 6 MB, so glibc stays: 925603c0 has jemalloc, on which no tests were run, and 69c715dd removes it. Fewer arenas and smaller threads' caches in jemalloc are yet to be tried, as is a linked mimalloc.
No allocator brings the busy mount down to 6 MB, and we have not found what the rest is.

## A second attempt

One mount replaces and checks 40 files a second, of 190 MB in all, for six minutes. Beside it another does a small task and falls asleep. These are single runs on three busy cores, and glibc ran twice.
The preloaded allocators were set to give memory back at once, since the daemon cannot ask them to.

| | Its own memory in the last three minutes, MB | Processor, s | Dormant afterwards, MB | The other mount, dormant, MB |
| --- | --- | --- | --- | --- |
| glibc | 221 to 239; 196 to 229 | 78; 83 | 24; 15 | 4.9; 4.9 |
| glibc with no threads' caches or fast bins | 193 to 218 | 78 | 14 | 4.7 |
| mimalloc, preloaded | 142 to 165 | 96 | 8.7 | 5.5 |
| jemalloc, preloaded, in two arenas | 127 to 146 | 118 | 7.4 | 5.2 |
| jemalloc, linked, in four arenas, with caches of blocks up to 1 KiB | 171 to 206 | 92 | 15 | 5.7 |

After the task of `tarn-bench idle --size small --mounts 6 --seconds 110`, a dormant mount and its sentinel held 5.7 MB with glibc. With the linked jemalloc they held 6.4 in four arenas, 5.9 in two and 5.8 in one, and some mounts were over 6 in each, as one was with glibc.

**glibc stays.** Memory is bought with processor time, which is what a packed worker lacks: the two that stay low take 20 and 45% more. The settings of glibc gain no more than its two runs differ by.
The linked jemalloc is in the commit "tarn: allocate with jemalloc, in four arenas and with small caches for threads", and the next one removes it. It was not tried on 32 cores, and nor was a linked mimalloc.
Under glibc the memory rose by some 20 MB over those last three minutes, so these runs do not show that it levels off. The first attempt's 15 minutes did.
