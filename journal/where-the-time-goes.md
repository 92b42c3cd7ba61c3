# Where does the main job's time go?

This is the table to read before choosing what to speed up. Make it again after each big change.

    tarn-bench resume --cold-only --mounts 25 --target run --resumes 3 --breakdown    # and tarn, and disk

[Cheaper requests](cheaper-requests.md) have since changed the round on five mounts, and that entry says what is left of it.

## After the work on requests, renames and peers

On one idle machine of 32 cores, five mounts in runs, in turn with e47d27c6. Each run had a new seed, and every answer was right. fcad29f1 has [a trial](a-silent-stewards-keys.md) that has since been removed.

| Seconds | Rounds | Each run's median | p99 | Worst | Processor time, and the daemons' part | `git status` | Unpack | Compile | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e47d27c6 | 15 | 4.44, 4.81, 4.65 | | 5.11 | 25.8, 8.8 | 0.44 | 0.51 | 1.66 | 0.33 |
| fcad29f1 | 102 | 4.30, 4.45, 4.16 | 4.75 | 4.86 | 23.2, 7.4 | 0.33 | 0.43 | 1.51 | 0.27 |

The median of all 102 is 4.30 s. The limit is 2.3, and the aim was a p99 of 3.5. [One round](one-round.md) says what stands in the way.

382928d9 also ran on 25 machines, but on others than those below, and noisier ones. So these show no gain, and no loss:

| | 382928d9 |
| --- | --- |
| A round in runs, s | 4.93, 5.41, 5.51, 5.53, 5.59, with 37.8 s of processor time |
| Packed workers with kills: median, p99 | 12.0 s, 68.6 s, with 33.5 s of processor time a round. The same work cost one host 8.7 s and another 61. |
| Three times the even load, p99 | 3.6 s |

With one of five workers killed, paused or frozen, [a round took](a-silent-stewards-keys.md#figures) up to 8.6, 9.7 and 33 s, where a calm one took 7.6. A paused worker's own part must wait for it, so that fault can cost its whole 3 s.

## On 25 machines

**The question.** One machine shows hardly a tail. On separate ones, how much of the wait from the half to the last is Tarn's, and how much would those machines have with a local disk? What do the other workers wait for? Only 25 machines can say, with one more for the store. The same goes for the uneven load and for packed workers, which need a second store.

**The method.** It is of e8bb45e8. Each worker had a virtual machine of 4 cores, and the store one of 8. The least round trip was 2 ms, through tunnels that use the machines' own cores. The tools ran as an ordinary user, the rounds were cold, and every answer was right.

    tarn-bench resume --cold-only --mounts 25 --target disk,run --resumes 5 --breakdown --hosts 25 --worker I --rendezvous ... --endpoint ...

For the disk, each machine has its own copy of the workspace. It plays its worker's part of each phase on the clock, and the others' parts off it.

| Seconds | The rounds | The limit | Over it | Processor time of all workers, and the daemons' part |
| --- | --- | --- | --- | --- |
| Each machine's own disk | 0.60, 0.62, 0.69, 0.70, 0.72 | | | 17.4 |
| In runs | 4.58, 4.68, 4.70, 4.77, 4.85 | 1.95 | **2.4 times** | 38.9, 12.4 |
| The same, with the sampler | 4.75, 4.80, 4.83, 5.67, 5.84 | | | 58.1, 13.1 |
| By default, with the sampler | 25.7, 25.8 | 17.8 | 1.4 times | 103, 20.5 |

**The limit** is the disk's 0.69 s, plus the waits for the store that must follow one another, [counted as on one machine](#the-whole-and-its-limit), plus one round trip for each of those waits: 25 in runs, and 550 by default.
The samplers took 19 s of processor time in a round, on cores that were otherwise idle. The next table has them on, and its cells are medians of five.

| In runs | Workers | Half | 90% | Last | The disk's half, and last | Computing | In a close or sync | In a read or fault | In other calls | MB fetched, sent |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Mount | 25 | 0.36 | 0.44 | 0.49 | | | | | | 8.8, 0.06 |
| `git status` | 1 | | | 0.45 | 0.04 | 24% | 0% | 0% | **76%** | 2.2, 0 |
| Save | 1 | | | 0.89 | 0.03 | 4% | **75%** | 0% | 21% | 119, 0.1 |
| Unpack | 1 | | | 0.61 | 0.03 | 36% | 3% | 0% | **62%** | 4.9, 0.6 |
| Compile | 12 | 0.74 | 0.88 | 0.96 | 0.35, 0.43 | **68%** | 4% | 7% | 18% | 0, 0.3 |
| Link | 10 | 0.37 | 0.49 | 0.52 | 0.04, 0.04 | 29% | 2% | 23% | **47%** | 0, 0.1 |
| Test | 12 | 0.30 | 0.41 | 0.47 | 0.01, 0.02 | 12% | 4% | **57%** | 28% | 28, 0 |
| Commit | 1 | | | 0.59 | 0.04 | 20% | 4% | 6% | **70%** | 0, 0.3 |

No thread was seen waiting for a local disk. Sending is the daemons' work, and shows as the calls that wait for it. The MB are the store's, without what mounts pass to each other.

| Single requests of all 25 mounts: count; median and slowest 1% in ms, rounded up to a power of two | In runs | By default |
| --- | --- | --- |
| Lookup | 11,193; 0.032, 8.2 | 46,386; 0.016, 0.51 |
| Attributes | 35,433; 0.032, 1.0 | 171,082; 0.016, 0.26 |
| Extended attributes | 5,742; 0.13, 4.1 | 241; 0.016, 0.13 |
| Create | 815; 0.13, 16 | 814; 4.1, 16 |
| Change of attributes | 796; 0.26, 16 | 796; 0.51, 33 |
| Removal | 229; 4.1, 33 | 229; 4.1, 33 |
| Read | 9,715; 0.064, 33 | 9,711; 0.032, 16 |
| Close | 4,008; 0.016, 8.2 | 4,007; 0.016, 131 |
| `fsync` | 20; 33, 66 | 20; 66, 66 |

**Why the last were last.** From the half to the last is 0.66 s over a round, of which the disks have 0.09. So most of that tail is Tarn's. From the 90% to the last is 0.22 s.

- In the compile it is partly the machine: the workers' times correlate with those on their own disks, at 0.5. Worker 15 was the slowest on both.
- In the link it is not (0.02). Workers 7, 9 and 21 took 0.47 to 0.50 s, and workers 1, 3 and 13 under 0.3. Ten workers link what twelve have compiled, so some link mostly their own objects, and others mostly a neighbour's. That fits, but was not traced.
- In the tests the last was one of four workers, once by 0.63 s. They mostly wait in reads, for 28 MB that only then come from the store.

These machines were more alike than in [an earlier trial](busy-on-separate-machines.md), and little of their time was stolen. The same work cost the slowest 1.5 times what it cost the quickest.

**The other loads there**, one run each:

| | e8bb45e8 | Local disks |
| --- | --- | --- |
| The busy workspace, p99: even; `--zipf`; three times even | 120 ms; 115 ms; 5.5 s | |
| `--zipf` with 10 ms between machines | 1.3 s | |
| Packed workers at 150 resumes a minute, in runs, with a kill every 30 s: median, p99 | 13.7 s, 33.7 s | 2.9 s, 4.8 s, with no kill |
| Their processor time a round, and the daemons' part | 33.7 s, 8.7 s | 15.4 s |
| How busy the median worker was | 69% | 37% |

**What that says to do.** In a calm round machines mostly wait, and for 2.5 of its 4.8 s all but one wait for the editor. So its requests must get fewer and cheaper, and the link and the tests need fewer round trips in a row. Packed workers are busy, so each must be given less to do.

## With cheaper requests

This is of 1ebe74d0, in turn with 8ceece68, on the machine and with the limit that are described [below](#before-those). The rounds were cold, with no fault, and every answer was right. The older benchmark runs its tools as root, and the newer as an ordinary user.

| Seconds | Medians of the three runs | The worst round | Processor time, and the daemons' part | Editor ready |
| --- | --- | --- | --- | --- |
| 8ceece68 in runs, 5 mounts, a round each | 5.70, 5.93, 6.05 | 6.05 | | |
| In runs, 5 mounts, three rounds each | 4.54, 4.83, 4.65 | 4.86 | | |
| The same, cached | 4.28, 4.60, 4.57 | 4.76 | 24.5, 8.1 | 0.67 |
| A local disk | 1.07, 1.13, 1.09 | 1.15 | | |
| In runs, cached, 25 mounts, a round each | 4.32, 4.15, 4.02 | 4.32 | 35.5, 15.5 | 0.81 |
| A local disk | 0.86, 0.74, 0.70 | 0.86 | | |

| Cached, medians | Mount | `git status` | Save | Unpack | Compile | Link | Test | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 mounts | 0.28 | 0.39 | 0.73 | 0.53 | 1.47 | 0.37 | 0.40 | 0.33 |
| 25 mounts | 0.37 | 0.43 | 0.70 | 0.68 | 0.89 | 0.28 | 0.32 | 0.44 |

On 25 mounts that is 2.2 times the limit. The machine was slower than for the next table, where 8ceece68 took 5.62 s. Against that build, a cached round on five mounts went from 0.83 to 0.77. On 25 no gain is shown.
The default round on 25 mounts ended within the time given to it once, in 21.8 s. The sampler was off, so the shares and the tails are those of the next table. [Cheaper requests](cheaper-requests.md) says what stands in the way.

## With membership remembered, and cached mounts

This is of fd042022: a cold round on 25 workers, whose tools ran as an ordinary user, with no fault and with the sampler. The machine, the limit and the columns are [as before](#before-those). Every answer was right, and each cell is the median of three rounds.

| Seconds | The three rounds | The limit | Over it | Processor time, and the daemons' part |
| --- | --- | --- | --- | --- |
| A local disk | 0.69, 0.72, 0.69 | | | 15.4 |
| In runs | 3.94, 3.88, 3.83 | 1.9 | **2.0 times** | 33.0, 11.9 |
| In runs, cached | 3.99, 3.89, 3.96 | 1.9 | 2.1 times | 34.7, 13.5 |

| In runs | Half | 90% | Last | Disk's last | Computing | In a close or sync | In a read or fault | In other calls | MB fetched | Processor, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Mount | 0.33 | 0.35 | 0.35 | 0.00 |  |  |  |  | 3 | 2.1 |
| `git status` |  |  | 0.40 | 0.03 | 7% | 0% | 0% | 92% | 12 | 0.8 |
| Save |  |  | 0.71 | 0.02 | 6% | 85% | 0% | 9% | 34 | 1.2 |
| Unpack |  |  | 0.57 | 0.03 | 36% | 5% | 0% | 59% | 88 | 1.3 |
| Compile | 0.79 | 0.84 | 0.86 | 0.50 | 80% | 1% | 5% | 13% | 0 | 21.1 |
| Link | 0.23 | 0.28 | 0.30 | 0.04 | 46% | 3% | 17% | 33% | 0 | 1.9 |
| Test | 0.26 | 0.30 | 0.30 | 0.04 | 24% | 5% | 54% | 18% | 22 | 3.7 |
| Commit |  |  | 0.32 | 0.03 | 15% | 1% | 3% | 82% | 0 | 0.7 |

| In runs, cached | Half | 90% | Last | Disk's last | Computing | In a close or sync | In a read or fault | In other calls | MB fetched | Processor, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Mount | 0.32 | 0.33 | 0.33 | 0.00 |  |  |  |  | 3 | 2.1 |
| `git status` |  |  | 0.43 | 0.03 | 26% | 0% | 0% | 74% | 12 | 2.2 |
| Save |  |  | 0.73 | 0.02 | 4% | 88% | 0% | 7% | 40 | 1.2 |
| Unpack |  |  | 0.72 | 0.03 | 30% | 2% | 0% | 70% | 86 | 1.6 |
| Compile | 0.72 | 0.76 | 0.79 | 0.50 | 90% | 2% | 1% | 8% | 0 | 19.6 |
| Link | 0.23 | 0.27 | 0.29 | 0.04 | 48% | 1% | 13% | 38% | 0 | 2.0 |
| Test | 0.25 | 0.29 | 0.29 | 0.04 | 27% | 12% | 6% | 54% | 20 | 4.2 |
| Commit |  |  | 0.33 | 0.03 | 33% | 0% | 0% | 65% | 0 | 1.2 |

From the 90% to the last is 0.05 s over a whole round, and 0.06 s when cached. Worker 24 was last to mount in all three plain rounds, and that was not traced. Single requests were not timed again.

On five mounts, 5db1282f and 8ceece68 took turns, without the sampler. The older benchmark runs its tools only as root, which favours it.

| Seconds | 8ceece68 | 5db1282f | Its processor time | Editor ready |
| --- | --- | --- | --- | --- |
| By default | 23.24, 23.37, 23.64 | 23.82, 23.68, 23.59 | 40.0 | 1.05 |
| In runs | 5.62, 5.64, 5.60 | 4.84, 4.77, 4.71 | 26.2 | 0.71 |
| In runs, cached | | 4.94, 4.65, 4.69 | 25.1 | 0.72 |
| A local disk | | 1.12, 1.09, 1.06 | 14.5 | 0.02 |

Those gains are of many changes together. Most is in the unpacking, which fell from 1.03 s to 0.53.

**What that says to do.**

1. **Caching gains nothing on a cold round yet.** It takes 0.15 to 0.2 s off the compile and off the tests on five mounts, and adds about 0.15 s to the unpacking. On 25 it more than doubles the processor time of `git status`.
2. **The editor's three steps still take 1.3 s against the disk's 0.09**, mostly in calls that are neither closes nor reads. Caching does not shorten them, so each request must get cheaper.
3. **The compile on five mounts takes 1.5 to 1.7 s against the disk's 0.93.**

## Before those

It is of e7c3a9d1: a cold round on 25 workers, as root, with no fault. They were processes on one idle virtual machine of 32 cores (AMD EPYC, Linux 6.18), which also ran the store.
So nothing crossed a wire, and no worker was a slower machine. Every answer was right. Each cell is the median of three rounds.

### The whole, and its limit

| Seconds | The three rounds | The limit | Over it | Processor time, and the daemons' part |
| --- | --- | --- | --- | --- |
| A local disk | 0.72, 0.72, 0.71 | | | 15.8 |
| In runs | 5.21, 5.13, 5.08 | 1.9 | **2.7 times** | 39.2, 19.8 |
| The same, with the sampler | 6.15, 5.96, 5.59 | | | 45.7, 21.7 |
| By default, with the sampler | 23.35, 22.24, 22.35 | 16.7 | 1.3 times | 61.9, 25.7 |

**The limit** is counted, and not measured. It is the disk's time plus the waits for the store that must follow one another, at 28.6 ms, the mean of the quickest of six PUTs.
In runs those are 20 `fsync`s (0.6 s) and five barriers at a plain PUT's time (0.3), with 0.2 for the mount and 0.1 for the first fetches.
By default they are about 550, of which 500 are `tar`'s closes, with the same 0.3 for the start.

The sampler slowed a round in runs by 16%, though those rounds also had more time stolen by the host. So trust the shares below more than the seconds.

### The phases

*Half*, *90%* and *last* are the seconds until so many of the workers that had work were done. The shares are of the tools' threads, sampled every 5 ms until the 90%.
A thread that only waits for another is left out, and so is the gate's wait at a phase's end. No thread was ever seen waiting for a local disk.

| In runs | Workers | Half | 90% | Last | Disk's last | Computing | In a close or sync | In a read or fault | In other calls | MB fetched, sent | Processor, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Mount | 25 | 0.36 | 0.38 | 0.38 | 0 | | | | | 3.4, 0.05 | 2.7 |
| `git status` | 1 | | | 0.67 | 0.02 | 15% | 0% | 0% | **85%** | 12.6, 0 | 1.7 |
| Save | 1 | | | 0.82 | 0.03 | 8% | **82%** | 0% | 12% | 124, 0.1 | 1.9 |
| Unpack | 1 | | | 1.52 | 0.03 | 30% | 1% | 0% | **71%** | 0, 0.6 | 4.5 |
| Compile | 12 | 1.04 | 1.12 | 1.19 | 0.51 | **85%** | 2% | 4% | 9% | 0, 0.3 | 25.3 |
| Link | 10 | 0.36 | 0.41 | 0.43 | 0.04 | 39% | 1% | 19% | 41% | 0, 0.1 | 2.9 |
| Test | 12 | 0.28 | 0.35 | 0.39 | 0.05 | 26% | 9% | 40% | 28% | 24.3, 0 | 5.1 |
| Commit | 1 | | | 0.47 | 0.03 | 12% | 2% | 1% | **85%** | 0, 0.3 | 1.1 |

| By default | Workers | Half | 90% | Last | PUTs | Computing | In a close or sync | In a read or fault | In other calls | MB fetched, sent | Processor, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Mount | 25 | 0.23 | 0.27 | 0.27 | 27 | | | | | 3.4, 0.05 | 1.4 |
| `git status` | 1 | | | 0.78 | 3 | 28% | 1% | 0% | **71%** | 13.6, 0 | 3.6 |
| Save | 1 | | | 0.75 | 116 | 4% | **90%** | 0% | 5% | 110, 0.1 | 1.2 |
| Unpack | 1 | | | 16.5 | 3,540 | 6% | **88%** | 0% | 6% | 14.2, 5.3 | 17.2 |
| Compile | 12 | 1.14 | 1.22 | 1.42 | 549 | 55% | 33% | 1% | 6% | 0, 1.3 | 26.7 |
| Link | 10 | 0.38 | 0.39 | 0.39 | 20 | 36% | 15% | 6% | 44% | 0, 0.1 | 2.6 |
| Test | 12 | 0.30 | 0.38 | 0.38 | 61 | 20% | 55% | 19% | 9% | 24.3, 0 | 4.4 |
| Commit | 1 | | | 1.79 | 160 | 29% | 9% | 0% | **61%** | 0, 2.4 | 5.2 |

"Computing" includes threads that were ready and had no core. Sending has no share of its own, since it is the daemons that send. What is fetched during the saves is prefetch.

### Single requests

These are the editor's, from `tarn top` over one further round each, as its daemon timed them. It rounds up to a power of two.

| Count; median and slowest 1% in ms | In runs | By default |
| --- | --- | --- |
| Lookup | 2,103; 0.064, 0.51 | 26,205; 0.016, 0.26 |
| Attributes | 9,018; 0.064, 0.26 | 112,760; 0.016, 0.26 |
| Create | 598; 0.26, 2.0 | 598; 0.51, 2.0 |
| Change of attributes | 1,600; 0.26, 2.0 | 1,600; 0.13, 1.0 |
| Read | 193; 0.13, 8.2 | 193; 0.064, 8.2 |
| Close | 685; 0.13, 1.0 | 685; 33, 66 |
| `fsync` | 20; 33, 66 | 20; 33, 66 |

### Why the last were last

**There is hardly a tail.** From the 90% to the last is 0.14 s over a whole round in runs, and 0.2 s by default. The last to mount and to compile was another worker each time.
In runs, worker 21 was last to link and worker 24 last to test, in all three rounds. They have no more work than others, and their lag of 20 to 40 ms was not traced.

**The long wait is for one worker.** For 3.5 of a round's 6 s in runs, 24 workers wait for the editor, whose one thread waits for one request after another.

### What that says to do

1. **Fewer requests, and cheaper ones.** Status, unpack and commit take 2.7 s against the disk's 0.08, and spend 71 to 85% of it in calls that are neither closes nor reads. A run's lookup also takes four times as long as another's.
2. **Less to compute.** The compile is short of cores: it takes 25 s of processor time against the disk's 15.
3. **Not the store, in runs.** The saves are near their 0.6 s. By default the round is within twice its limit already, and only a run removes `tar`'s waits.

Faults, wires and packed workers are not in this table. [Packed workers](packed-workers.md) have a long tail.
