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
