# What does a packed worker spend on Tarn?

**The problem.** On 25 workers of 4 cores, a round's p99 had been 75 s, with 42 s of processor time and 173 MB fetched, most of it by guesses. Nobody knew a disk's share of that.
The targets were 1.5 times the p99 of the same arrivals on local disks, and 1.3 times their processor time. **Both are missed**, at 7 and 2.2 times, and the guesses turned out to be a small part of it.

## The same arrivals on disks

`peak --target disk` used to give each round to one worker, so it packed the machines in another way. Now each host plays a round beforehand, and keeps the tree before each step as a layer.
A worker does its own part of each step in an overlay of that, and meets the others at the same barriers. It gets their files for nothing, so no shared filesystem could do better. Nothing is killed there.

    tarn-bench peak --target disk,run --resumes-per-minute 150 --seconds 120 --kill-every 30 --hosts 25 ...

| e8bb45e8 on 25 machines, one run | Median, s | p99, s | Compile's p99 | Tests' p99 | Processor a round, s; the daemons' | Busy |
| --- | --- | --- | --- | --- | --- | --- |
| Local disks | 2.9 | 4.8 | 4.4 | 0.2 | 15.4 | 37% |
| In runs | 13.7 | 33.7 | 24.9 | 9.7 | 33.7; 8.7 | 69% |

The second row's processor time includes that of the tenth of the rounds that a kill cut short. Ten of its 14 slowest rounds were held up by two hosts, which lost 11 and 16% of their time to the hypervisor.
A calm round takes 4.7 s there, so the first target would need a packed round's p99 to be 1.5 times a calm one's median.

## Where the daemons' time goes

This is a profile of two overlapping rounds on five mounts each, on six cores of a busy machine, built without link-time optimisation. The daemons took 10 s of a round's 31. The figures are rough.

| A round | Seconds |
| --- | --- |
| The threads that answer the kernel, for some 60,000 requests | 5 to 7 |
| Writing the disk caches, 300 MB | 0.6 |
| Copying fetched bytes, with the faults on fresh memory | 0.35 |
| Links between mounts, with TLS, and replies from the store | 0.35 |
| The runtime's sleeping and waking | 0.25 |
| Looking for inotify watches in `/proc` | 0.3, and 0.6 to 0.9 on a swamped machine |
| Checksums and decompression | under 0.1 |
| [Turns to fill the cache](bugs/forks-fill-one-slot-of-the-cache.md) | 0.002 |
| The rest of the runtime's tasks, with no function over 0.05 | 1.2 |

A mount's start takes 25 to 35 ms, and an idle mount 0.6 ms a second. One that is in use, however little, takes about 3 to 5 ms a second for its timers, heartbeats and renewals.

**So everything to do with fetched bytes is about 1.3 s, or 4% of a round.** The bulk is the price of a request. A builder's daemon answered 13,000 for a hundred compiles in 1.2 s, with its caches warm.
That is 90 µs each, where a loop of `stat` pays [7 to 12](followers.md). The profile is flat: no function of ours has 2%, and all its reading of `/proc` is about a sixth.

**A wrong guess** was that the 40 MB of code miss the TLB, after a compiler has had the core. With the code on huge pages, that daemon took 0.209 to 0.217 of its programs' processor time, against 0.216 to 0.222.
With the heap on them too it took 0.212 to 0.221, and with warm caches all three were level (three runs each, in turn). Cold instruction and data caches remain the likely cause, but this machine has no counters to show it.

## Where the bytes go

`RUST_LOG=tarn_chunks=trace` names each fetch. The store's 160 MB were only half of it, since the mounts passed another 148 MB to each other.

| MB a round, on five mounts | From the store | Between mounts, before | After | In chunks that were read |
| --- | --- | --- | --- | --- |
| Small files, and parts of large ones | 143 | 125 | 60 | 53 large, and 0.4 small |
| The hint's copies | 14 | 13 | 9 | 1.5 |
| The index | 2 | 9 | 8 | 2.2 |
| **All** | 160 | **148** | **78** | |

Of the store's 143, 70 are [all the small files](cold-reads.md), and 52 the large chunks that the last session read. The tests want a quarter of each large chunk, which can only be checked whole.

Two guesses were right for the store and wrong between mounts, where a miss costs a round trip and each byte costs both machines.

- **A miss of a small chunk took the whole megabyte from its owner.** Now the owner fetches the megabyte, and sends 128 KiB of it. The window grows as before. That is the request for an excerpt that the protocol already had. A peer that is silent or crowded is asked as before.
- **Each mount brought the hint's next large chunks to itself**, two for each that it read, though another tester would read them. Among peers it now has their owners fetch them. That costs a read of such a chunk one trip to its owner.

One build had a switch for each design, and they took turns three times, each for two overlapping rounds on six busy cores. Processor time is as a share of the compiler's in the same run, which evens out the machine's moods.

| | MB from the store | MB between 2, 5 and 12 mounts | Processor of the runtime and the cache | A round, s |
| --- | --- | --- | --- | --- |
| Before | 160 | 57, 141, 197 | 0.257, 0.214, 0.215 | 10.9, 10.1, 9.0 |
| **Less from peers** | 160 | 47, 81, 108 | 0.242, 0.207, 0.208 | 10.1, 9.4, 9.0 |
| And no guesses at small files | 96 | | 0.186, 0.187, 0.186 | 8.2, 10.0, 9.1 |

So the two changes together gain 0.1 to 0.2 s of a round's 30. They were not timed apart.

**The 25 machines show no gain.** 382928d9, which also has other changes, ran once on another and noisier set. A round took 33.5 s of processor time, of which the daemons had 7.4, and fetched 164 MB. Its median was 12.0 s and its p99 69.
All 13 of the slowest rounds were held up by two hosts, on which a unit of work cost 37 and 61 s, against the median host's 13. The median host's busiest interface sent 19 MB a second, where it had sent 20. That is 190 MB a round. On one machine, ten rounds of `peak`'s mixed sizes passed 56 MB each between their mounts, and 87 before. So that interface counts something else too, which was not traced.

## What was tried and dropped

**No guesses at small files on a busy worker** is the table's last row: it never fetches a subtree's, and a miss takes 128 KiB from the store. That saves 64 MB and another 0.3 to 0.7 s, or 1 to 2% of a round, for 25 to 40 more GETs. Those rounds were no slower, since they waited for processors anyway.
But on a calm machine [these guesses](cold-reads.md) make scattered reads three times as quick. So it would need a sign that the machine is busy, and the machine that decides is not the one that fetches. What a mount fetches would then depend on its neighbours. That is much for 2%, so only the switch was built, and it was not committed.

**Fetching only the hint's copies that the last session read**, and the older ones once four of those have been read. The main job's builders do read a few old ones, so it fetched the same 14 MB. It was not committed.

**What stands in the way of the targets** is the price of a request. If fetching cost nothing, a round would still take 2.1 times a disk's processor time. To reach 1.3, three quarters of all that Tarn adds would have to go.

## Overload

Two errors had been seen at three times the packed load: [a false `EACCES`](bugs/first-visitor-is-refused-the-root.md), and [advice about a firewall](bugs/busy-machine-is-taken-for-a-firewall.md). Both are fixed. These are single runs on one machine, and had no error.

| Arrivals within 10 s | Mounts for each core | The last ended after | A round's processor time in the daemons, s; when calm |
| --- | --- | --- | --- |
| 16 full rounds on 6 cores | about 13 | 100 s, for 80 s of work | 14; 10 |
| 94 small rounds on 2 cores | 210 | 640 s, for about 80 s of work | **10.9; 1.1** |

Three times the packed load is about 20 mounts for each core, and so like the first row. It was not run again on 25 machines.

**The second is a collapse, though one that ends.** Tarn had 86% of the processors: 37% in the runtimes' threads, which have the timers, heartbeats and renewals, 29% in those that answer requests, and 12% mostly in looking for watches. One long test shared those cores. A round made 937 PUTs, and not 73.
Each mount that is in use costs its few milliseconds a second whether or not its programs get anywhere, so 400 of them take a core or two. And a daemon has a session of its own, while this kernel shares a core out among sessions. So each probably got as much as all the benchmark's programs together.

**What stands in the way.** Only the agent queues starts, and only while they start. Holding a new mount back until others have *finished* is a decision about whose work goes first, and so the platform's: it should keep to a few dozen busy mounts for each core.
The standing cost is some 40 wake-ups a second, from five timers that guard leases. Putting them on one grid might halve that. It would move the collapse and not remove it, and gain a packed round about 0.03 s, so it was not built.
