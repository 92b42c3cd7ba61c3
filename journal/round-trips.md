# Round trips through the kernel

[Followers](followers.md) have replaced this design. 4370cc6 still has its code.

**The problem.** Unpacking 30,000 files with `--async-close` took 30 to 40 s against a target of 15,
and a walk, `mkdir` and `rm -rf` all missed their ratios. None of them waits for the store.

We guessed that the daemon was slow: its deadline timer, its allocations, its hand-offs between tasks.
That was wrong. Its own code takes about a tenth of the time, in a flat profile. The rest is
**waking up**. A request wakes the daemon and its reply wakes the caller, and in a virtual machine
each means rousing a halted processor through the host. And there are many requests:

| | requests | |
| --- | --- | --- |
| `mkdir` | 4 | the parent's attributes twice, a lookup, the change |
| `unlink` | 5 | the same, and a FORGET |
| `rename` | 5 | the same, with two lookups |
| one file from `tar`, as root | 14 | those 4; the file's attributes; `security.capability` twice; 1.6 writes; times, owner and mode; FLUSH; RELEASE |

## What a trip costs

A daemon of twenty lines that answers one request and does no work, on an idle machine of 8 cores:

| | µs a trip | processor µs, both sides |
| --- | --- | --- |
| two threads that sleep, as ours did | 85 | 60 |
| one thread that sleeps | 79 | 57 |
| **one thread that polls** | 19 | 25 |
| the same, with the second asleep in `read` | 28 | 46 |
| polling with `sched_yield` | 29 | 36 |
| moving to the caller's processor | 74 | 55 |
| the same at `SCHED_IDLE`, so that the caller does not move away | 11 | 11 |

Polling uses *less* processor than sleeping. The last row is the best and cannot be had: on a loaded
machine its p99 was 6 ms, and ours would starve while holding locks. Dropping to
`SCHED_IDLE` only around the reply gave 22 µs against 30 in the toy, but made Tarn a quarter slower;
we did not find out why. FUSE over io_uring was switched off in every kernel that we had.

## Polling

After a reply, a thread polls the device for up to 150 µs (`fuse/src/requests/lingering.rs`). With 10,000
files, medians of three runs:

| | `tar -x` | its daemon's processor | cold walk | `rm -rf` | eight callers' `stat`s |
| --- | --- | --- | --- | --- | --- |
| two threads that sleep | 13.1 s | 7.2 s | 1.42 s | 2.29 s | 0.22 s |
| one thread that sleeps | 12.8 | 6.7 | 1.33 | 2.31 | 0.36 |
| polling, the second asleep in `read` | 6.5 | 8.0 | 0.67 | 1.49 | 0.21 |
| polling, one thread | 5.1 | 5.5 | 0.51 | 1.17 | 0.29 |
| **polling, the second standing by** | 5.3 | 5.9 | 0.58 | 1.35 | 0.25 |

The second thread leaves the kernel's queue while the first keeps up, and is back within 2 ms of a
slow request or a backlog.

**Only while a processor is idle.** Twelve copies of that job on 8 cores took 28, 24 and 52 s with no
polling, and 47, 45 and 61 s with polling always. Polling only while `/proc/loadavg` shows no thread
waiting, they took 26, 26 and 48 s. Confined to one processor, the job took the same with and without.

**Only for long bursts.** The first rule (`ddf4b75`) backed off after misses in a row, so it polled
all through the busy workspace, whose bursts are one call long. That gained nothing: metadata changes
took 1.28 ms against 1.19, and each mount 0.152 of a core against 0.131. Now a miss must be paid for
with eight catches, and they take 0.98 ms against 1.02, and 0.107 against 0.109. An idle mount never
polls. The main job on five mounts with 16 archives took 9.2 s (8.7 to 9.4) against 9.5 (9.0 to 9.9).

The one bump in the profile was making a zstd context for every frame, which runs `cpuid`, which traps
to the host. Each thread now keeps its own.

## Fewer requests, not kept

Polling halves the unpack, to between 12 and 20 s depending on the machine. What remains is
14 wakings of the caller for each file. Three throwaway patches removed some. Medians of four runs,
where the same build ranged from 4.3 to 6.2 s:

| | requests saved | `tar -x` | why not |
| --- | --- | --- | --- |
| as it is | | 4.7 s | |
| cacheable attributes in the reply to CREATE | 1 | 4.6 | A third kind of cached reply to keep safe under pauses, for no gain that we could see. |
| that, and a changed directory's attributes cached at once | 2 | 4.2 | It reopens [a race](kernel-caching.md) that has given stale answers. |
| direct I/O for write-only descriptors | 2 or more | 4.7 | A mapping of the same file could miss a write, or undo it. |

The lookups of `security.capability` end only if extended attributes are refused altogether. Caching
the names of files was not tried again, since the walk met its target without it.

## Large writes

Measuring beside JuiceFS showed one more miss: 320 MB/s against its 509. Twelve packs of 4 MiB in
flight, at about 110 ms each, cannot pass 460, and there was no room for more because every pack
was also put in the 96 MiB memory cache. Now a file's packs after the fourth are cached on
disk alone, and twenty are in flight: 520 MB/s (494 to 537) in 195 MB, against 389 (339 to 390) in 228.
Reading one large file while writing another takes 287 MB, and took 300.
