# Cold reads that no hint foretold

**The problem.** A trace of every read that waited (`RUST_LOG=info,tarn_chunks=trace`) showed where cold
tools still made trips to the store one after another:

| Work | Trips in series | Why |
| --- | --- | --- |
| 2,000 scattered files, never read before | 70 | One for each megabyte of small files, since the reads touch them all. |
| `import pandas`, the first time | 31 | The same, and half of them are parts of shared libraries. |
| `import pandas`, as last time | 17 | Fifteen chunks were over 256 KiB, so the hint left them out. |
| `git status` after a resume | 4 | The index and the hint's table together; then the hint's first copies; then a ref that was written last time; then git's index, which is over 256 KiB. |
| A walk of 60,000 files | 1 or 2 | Only the index, which read-ahead already covers. |

The index was never the problem: it is two megabytes, and one or two trips.

## All the small files, once the waits outweigh them

Small files are few bytes: 70 MB for 60,000. Two designs were built, and compared on a paused clock (50 ms
a request and 10 ms a megabyte), reading chunks of 4 KB at random, one at a time (`compare_designs` at 68528e0).

- **Whole packs.** Past a glance, fetch the pack in which a read has missed, at its first miss or its second.
  This needs nothing from the index.
- **By the index.** Add up the time that reads of small chunks have waited for the store. At 200 ms, list the
  small chunks from the index, which gives their exact size. Fetch them all once the waits are as long as
  that would take, at 400 MB/s. This is the rule for renting skis, and it at most doubles the least possible wait.

| Small files | Reads | Read-ahead alone | Packs, first miss | Packs, second miss | **By the index** |
| --- | --- | --- | --- | --- | --- |
| 75 MB | 10 | 0.6 s, 10 MB | 0.5 s, 53 MB | 0.5 s, 24 MB | 0.4 s, 77 MB |
| | 50 | 2.3 s, 38 MB | 0.9 s, 80 MB | 1.3 s, 82 MB | 0.5 s, 77 MB |
| | 2,000 | 4.2 s, 75 MB | 0.9 s, 80 MB | 1.4 s, 83 MB | 0.5 s, 77 MB |
| 250 MB | 10 | 0.6 s, 10 MB | 0.5 s, 55 MB | 0.6 s, 25 MB | 0.6 s, 10 MB |
| | 50 | 2.7 s, 46 MB | 1.8 s, 230 MB | 2.4 s, 121 MB | 1.4 s, 260 MB |
| | 2,000 | 14.2 s, 250 MB | 2.2 s, 264 MB | 3.9 s, 269 MB | 1.4 s, 260 MB |
| 60 MB, among 440 MB of large files | 10 | 0.5 s, 9 MB | 0.5 s, 53 MB | 0.5 s, 9 MB | 0.5 s, 61 MB |
| | 50 | 2.1 s, 36 MB | 2.1 s, 270 MB | 2.1 s, 36 MB | 0.7 s, 61 MB |
| | 2,000 | 3.7 s, 232 MB | 3.7 s, 485 MB | 3.7 s, 232 MB | 0.7 s, 231 MB |

The index won. Whole packs need a miss in every pack, and gain nothing where small files lie among large
ones, as they do in a workspace of 30 GB. The winner's worst case is the first row: a program that stops just after the purchase.

- Chunks up to 64 KiB are weighed first, and those up to 512 KiB as a second lot, so a compressible data
  set cannot price the source files out. Larger chunks are never fetched this way.
- A lot must fit in a quarter of the disk cache, or in half of the memory for spans if that is more. Otherwise it is not fetched at all.
- Each stripe is fetched by [the mount that owns it](fetching-through-peers.md) and stays there. The request is an ordinary
  one for an excerpt of no bytes, so the protocol did not change.
- Up to eight requests are out at once. That is halved when one takes four times as long as a read did, and
  none is sent while the store has no room for guesses.
- Waits under 8 ms do not count, so a warm disk, a quick peer or a very quick store never starts it.

## The hint

- **Chunks over 256 KiB** are now listed by place, in the order read. Copying them was not built: the main job reads 100 MB of
  them, which each pause would have to write. A mount earns their fetching by reading them, two bytes for one, so
  it wastes little on a hint that has gone out of date.
- **The first megabyte of copies** is fetched beside the table, and the rest once three reads have fallen beyond
  its first half. A read that is already waiting when the table arrives turns to its copy.
- **Not done:** starting on the index while the head is being swapped would save a trip. But all 25 mounts of a
  resume would then fetch it from the store, where now only the steward does.

## On real mounts

Commits 4a282b3 and dc1ffb0, three alternating runs on an otherwise idle machine. The five benchmarks ran at
once, each on four or eight cores of its own, so the times suit only this comparison. The rounds have `--archives 16`.

| Least to most | Before | After |
| --- | --- | --- |
| 2,000 scattered files, first read, s | 6.29 to 6.60 | 2.24 to 2.57 |
| `import pandas`, first use, s | 4.03 to 5.00 (40 MB) | 3.34 to 3.96 (58 MB) |
| `import pandas`, cold, s | 3.28 to 3.67 (30 MB) | 2.96 to 3.34 (23 MB) |
| `import pandas`, warm, s | 1.92 to 2.40 | 2.56 to 2.90 |
| `rg`, cold, s | 7.28 to 8.10 | 6.40 to 7.09 |
| Editor ready, s: median of 8; worst of all | 1.24 to 1.32; 1.51 | 1.12 to 1.16; 1.29 |
| Cold over warm, 5 mounts | 1.15, 1.17, 1.22 | 1.04, 1.11, 1.14 |
| Its cold round: GETs; MB | 125 to 129; 105 | 141 to 145; 155 |
| Cold over warm, 1 mount, `--drift 100` | 1.07, 1.08, 1.11 | 0.99, 1.08, 1.11 |
| Its cold round: GETs; MB | 146; 131 to 133 | 150 to 152; 171 |

**What it costs** is 40 to 50 MB more for a cold round. **What is left** of a cold round's extra time is the mount,
two trips in `git status`, and the tests' reads at new places in large files, which nothing can foretell.

**The warm `import pandas` is unexplained.** It was slower there, and in the medians of two more comparisons on a busy
machine (1.89 s against 1.55, and 1.70 against 1.32), though those ranges overlap widely. A warm run makes no miss in either build,
and about as many page faults. What varies from run to run is the daemon's system time, so we suspect the placement of threads.

With the quicker kernel path (e52b0de), only a heavily loaded machine was to be had:

| | Result | Load on 32 cores |
| --- | --- | --- |
| Cold over warm, `--drift 100`, one tar, 3 resumes | 1 mount: 0.99 (0.94 to 1.06). 5 mounts: 1.03 (0.89 to 1.14). | 100 to 160 |
| 2,000 scattered files, first read, 3 runs | 2.2 to 3.1 s | about 150 |
| Editor ready, 6 runs | 0.69 s (0.58 to 0.97) | about 40 |
| Editor ready, 100 runs | 2.30 s, p99 3.33 | 44 to 240 |

So the p99 of editor ready on a quiet machine is still to be measured. It now waits for four trips: two to
mount, one for the index and the hint, and one for the branch's ref, which was written too late to be hinted.

## Processor time

Reading 400 MB cold takes a daemon 0.85 s, and no part of that stands out: copying is 13%, checksums 3%, and
most of the rest is the kernel. If the bytes are compressed, zstd is 30%. So that path was left alone.
[Index lookups](index-layout.md#quicker-lookups) did show, and were made quicker.
