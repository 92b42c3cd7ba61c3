# What is left in one cold round?

**The problem.** A cold round in runs took 4.4 s on five mounts, where the limit is 2.3 and the aim a p99 of 3.5. On 25 separate machines, 2 ms apart, it took 4.8 s against their disks' 0.7.
**The aim is still missed, and no gain in a whole round has been shown beyond the noise.** Four small changes went in, on the strength of counts and arithmetic.

## How we looked

A temporary patch noted in shared memory when each request was read and answered, by which kind of thread, and whether it had waited. `perf` ran beside it. All of that had six cores of a machine whose load average was 100 to 600, so **the times are rough**.
The same round took 4.9 s in a lull and 8.7 s otherwise. `scripts/bench-hosts.sh --round-trip 6` made the waits for other mounts stand out, so that they could be counted.

| One round on five mounts, before | Requests | Median in the daemon, µs: by a follower | by a reader |
| --- | ---: | ---: | ---: |
| A directory's attributes | 31,300 | 9 | 22 |
| Lookups | 12,600 | 15 | 29 |
| Reads | 10,200 | 67 | 69 |
| A file's attributes | 7,600 | 14 | 15 |
| Opens; closes; releases | 3,600; 4,400; 4,300 | 32; 19; 25 | 55; 25; 53 |
| Writes | 3,400 | 55 | 72 |
| Misses in a table | 3,100 | | 158 |
| Asking for a table, once for each process | 870 | | 472 |
| Creates; changes of attributes | 800 each | 115; 153 | |

The daemons used 11.2 s of processor there: 3.7 in readers' work on requests, 1.6 in their reads, replies and sleeps, 1.0 in followers, 2.7 in the runtime's threads and 1.4 in blocking ones.
Within the requests, the largest parts were reads (0.54), `stat` (0.34), tables' misses (0.29), membership (0.20) and reading a new process's mounts (0.15).

## What changed

| Change | What was wrong | By itself |
| --- | --- | --- |
| A table's miss reads the keys before it locks the table | Git's twenty threads miss 670 directories, in `status` and again in `commit`, since the builders have recalled the leases between. They took turns at about 0.2 ms each, which was 0.13 s of each step. | Not timed alone. With the two below and others' changes, `git status` on 25 machines went from 0.45 (0.41 to 0.54) to 0.34 s (0.31 to 0.39). Those were other machines, on which most steps were slower. |
| A miss names the rest of its path, and may load a block of the index | A header seven names deep took seven misses. If a block had not been decoded, its program then made the real call too, which is twenty requests. | 2,200 fewer requests in a round of 76,000: 1,600 for attributes, and 300 each of lookups and misses. |
| A thread is followed after 96 requests, and not 256 | A test makes about 400 and a linker 730, so much of each went to readers. A compiler makes 72, and still summons nobody. | Not timed. [A limit of 24](run-waits.md#four-more-tries) gained the tests 60 ms. |
| Barriers share 75 copies, and not 24 | On 25 mounts each barrier's share was none, so a step that twelve workers end together waited for the slowest of twelve plain PUTs, or 76 ms. | By arithmetic 0.12 s of a round on 25 mounts, and nothing on five. The third copy saves 1.3 ms for each PUT, [where we stop](six-copies.md) at 1.25. **It costs** 60 PUTs there: 297 in place of 237. |

The builds before and after (e8bb45e8 and 382928d9, which has others' changes too) then ran at the same time, on three cores each, for four rounds on five mounts. Every answer was right.

| Seconds: median (range) | `git status` | Unpack | Link | Test | Commit | Round | The daemons' processor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.42 (0.35 to 0.77) | 0.72 (0.72 to 1.12) | 0.51 (0.45 to 0.56) | 0.84 (0.77 to 0.96) | 0.36 (0.34 to 0.48) | 10.3 (10.2 to 12.7) | 8.4 (7.3 to 8.7) |
| After | 0.38 (0.32 to 0.43) | 0.46 (0.45 to 0.62) | 0.43 (0.39 to 0.46) | 0.76 (0.71 to 0.84) | 0.27 (0.23 to 0.40) | 9.8 (9.6 to 10.9) | 6.6 (6.1 to 7.2) |

Little here should have touched the unpacking, so the cores may have differed. One after the other, on six cores, the older build took 4.9 s and the newer 7.6, while the load average went from 46 to 148. On the 25 machines the older took 4.8 s and the newer, on noisier ones, 5.5.

## What was tried and left out

A mount that joins takes three megabytes from the steward before it can show its root: the megabytes around the index's table and its root, and the start of the hint. On the 25 machines, 0.14 to 0.2 s pass between the last mount and the last run's start.

| On eight hosts, 4 ms apart; s | Mount | `git status` | Editor ready |
| --- | --- | --- | --- |
| As it is, in two series | 0.52 (0.50 to 0.55); 0.52 (0.48 to 0.83) | 0.34; 0.61 | about 0.86; 1.12 |
| The guesses follow the first reads | 0.51 (0.51 to 0.55) | 0.84 | |
| Those reads also take only 128 KiB (f91baa39, removed by 31add8ee) | **0.42** (0.37 to 0.45) | 0.57 | 0.94 |

We had guessed that the guesses were in the way, but the reads were as large. The last row leaves those bytes to the editor's first command, and the noise hid whether that costs as much. It is worth timing on quiet machines.

## The warm tools

No fix since e47d27c6 has added a request to them, or processor time beyond the noise. This is e8bb45e8, with the lesser of two runs.

| Requests; the daemon's seconds | By default: e47d27c6 | e8bb45e8 | In a run: e47d27c6 | e8bb45e8 |
| --- | --- | --- | --- | --- |
| `git status` | 121,800; 2.55 | 121,800; 2.44 | 48,800; 1.46 | 48,700; 0.97 |
| `rg` | 266,600; 6.03 | 266,300; 6.44 | 138,100; 4.26 | 138,200; 4.42 |
| `import pandas` | 22,400; 0.98 | 22,400; 0.99 | 8,700; 0.57 | 8,600; 0.54 |

## What stands in the way

| Where | The measurement | Why it stays |
| --- | --- | --- |
| Steps of paths | Two requests in five ask for a directory's attributes. They are six of the thirteen for each of `tar`'s files, and five of the ten for each directory that git lists. | The kernel [may not keep them](withdrawing-cached-mounts.md), and a library cannot open a file without its path. |
| The price of a request | A followed one takes about 23 µs in all, of which the daemon has 7 to 9. In the editor's followers no function of ours has 2% of the time. | Halving our part would save 0.1 s. |
| **Second copies** | The editor's commit waits about 100 times, its saves 40 times, and each compiler's job 5. At 2 ms apart that is at least 0.3 s. `tar` is a burst only while its changes are under 2 ms apart, and on busy cores it falls out. The unpacking then took 2.3 s with 6 ms between hosts, and most of that was waits. | On a disk these would all be bursts. To count a thread's time in our requests as no pause, or to let a run's members never wait, would end most of it. But a cut could then lose changes [that are promised to stand](../docs/semantics.md#when-things-fail). |
| Leases, and fresh files' bytes | A link on 25 hosts waits 15 times, for one to three round trips. Each test reads ten of the editor's files, at one round trip each. An idle mount's first call takes two. | They follow one another, and each names what the next will be. |
| A mount's start | Two reads of the head, then the steward's swap in flight and its next, none of them raced: 0.24 s at the median. | Copies of a swap would conflict with each other. Not tried. |
| Processor time | Fetching and the disk cache take over 1 of the 11.2 s, and the search for inotify watches 0.4, which grows with the machine's processes. | With the kernel's part of each request, no one cut reaches 1.3 times a disk's. |
