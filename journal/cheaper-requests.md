# What does a request cost in a cold round?

**The problem.** A cold round in runs on five mounts [took 4.7 s](where-the-time-goes.md), cached or not, where the aim is 3.5 s and a disk takes 1.1. **The aim is still missed:** these changes took a cached round from 4.46 s to between 4.1 and 4.3.

## How we looked

A temporary patch logged the time at which each request was read and answered, and by which thread. That, and `perf`, ran on an idle virtual machine of 32 cores (AMD EPYC), with the benchmark's workload unchanged:

    tarn-bench resume --cold-only --mounts 5 --target cached

We had guessed that the time went into waking threads, and that [followers](followers.md) would take it back. That is only half of it. In the compile, the median request spent 76 µs inside the daemon, and a median
of 110 µs passed before its thread's next. A GETATTR that takes 62 µs there takes 32 for `tar`, whose follower never sleeps. The profile is flat, so what counts is how much memory a request touches on a processor that has just woken.

## What each change gains

The figures are the daemon's processor seconds, as the median of nine runs, on two cached mounts with no followers. Each scene had one core of a very busy machine, and single runs were up to 2.5 times the median, so they are rough. Each row includes those above it.

| Change | `tar x` of 3,000 files | GNU ld, 2,000 objects | `git clone`, 4,400 files | A rebase of 20 commits |
| --- | ---: | ---: | ---: | ---: |
| Before | 1.75 | 2.16 | 3.17 | 1.37 |
| Kept files in `/proc`, and fewer locks | 1.61 | 2.02 | 3.01 | 1.40 |
| Receipts for SETATTR, and exact passages | 1.62 | 1.70 | 2.93 | 1.37 |
| Small frames, and membership from an ancestor | 1.45 | 1.65 | 2.76 | 1.34 |

| Change | What was wrong | By itself |
| --- | --- | --- |
| Small frames | The function that starts a request had a frame of 159 KB, with room for every kind of work, and the compiler touches each page of a frame. A close's future had 8 KB and a release's 16, and each was copied several times. | Nearly all of the last row, since those tools start few processes. |
| Receipts for SETATTR | Its reply had none unless the same thread asked about that inode again, so every later reply was voided for its stamp. Nothing that `tar` had dated was ever cached on its own mount. | That link's GETATTRs fell from 35,054 to 13,873. |
| Exact passages | `git status` filled all 509 slots for 5 s, so no new directory's name was cached. That is why caching had slowed the unpacking. | Its LOOKUPs fell from 2,069 to 1,074. |
| Kept files in `/proc` | A create opened its caller's `syscall` twice, and read its `status`. | Most of the second row, since one thread meets no locks. |
| Fewer locks | A lookup took about a dozen of the mount's exclusive locks. | Not timed alone. With all the changes, traces of `git status` show 80 lookups a millisecond in place of 55. |
| Membership from an ancestor | Each new process had all its ancestors' `status` read. | Not timed alone. |
| A long request is no stall | A follower that worked for two ticks was dismissed. | Not timed alone. With all the changes, followers answer 98% of the unpacking in place of 88%. |

Three further reads of `status` went later, and were not timed. They were about 3% of the daemon's profile in a build.

## The round

Both builds had link-time optimisation, and took turns on that idle machine in series of two or three rounds. Every answer was right. The phases are medians.

| Seconds | Every round | mount | status | save | unpack | compile | link | test | commit | Editor ready | Processor |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Cached, before | 4.54, 4.37, 4.41, 4.46, 4.53 | 0.29 | 0.38 | 0.73 | 0.56 | 1.43 | 0.32 | 0.39 | 0.33 | 0.68 | 23.5 |
| **Cached, as it is now** | 4.26, 4.07, 4.10 | 0.28 | 0.35 | 0.69 | 0.44 | 1.38 | 0.30 | 0.35 | 0.30 | 0.61 | 22.7 |
| The same with eager followers | 4.22, 4.27, 4.14, 4.30, 4.39 | 0.27 | 0.35 | 0.72 | 0.47 | 1.47 | 0.29 | 0.38 | 0.29 | 0.63 | 22.7 to 23.9 |
| Plain, before | 4.36, 4.60, 4.65 | 0.25 | 0.41 | 0.71 | 0.48 | 1.58 | 0.25 | 0.54 | 0.34 | 0.66 | 24.0 |
| Plain, with eager followers | 4.52, 4.70, 4.32 | 0.26 | 0.41 | 0.71 | 0.45 | 1.68 | 0.22 | 0.50 | 0.31 | 0.69 | 24.9 |

One setting's series differ by 0.15 s, so the second row may be lucky. A plain mount shows no clear gain. No p99, no round outside runs and no `npm ci` was timed.

## What was tried and left out

| Trial | Result |
| --- | --- |
| Eager followers: after 8 requests, with 16 looks before they sleep (cbbfabb3, removed by 9523a2a6) | No gain, as above. A follower whose caller has been computing is as cold as a reader. |
| The same after 2 requests, with 64 looks and never dismissed for a pause | 4.33, 4.09 and 4.22 s. The link gained 0.04 s. |
| With 400 looks, which is spinning | 3.96, 3.93 and 4.24 s, for 29.4 s of processor time. |
| Ten readers in place of four | 4.38 and 4.21 s. |
| Leaving the readers on the queue until five requests are served in a tick, with eager followers that are not dismissed for a pause | 4.50, 4.70 and 4.60 s. |
| Storing a run's changes every 50 ms, so that its new directories can be cached sooner | A gate that was made to do so spared a clone 8% of its requests and `tar` 1%, for 20 PUTs a second. Not built. |

## What stands in the way

The seconds are estimates from traces on the idle machine, of the build with eager followers.

| Where | Seconds | The measurement |
| --- | ---: | --- |
| The tools themselves | 1.1 | A disk's round, which was timed earlier. |
| Waits for the store that must follow one another | 1.15 | The mount's 0.28, twenty `fsync`s of 30 ms, and seven barriers of 25 to 55 ms. |
| Fetches that nothing had begun | 0.2 | `git status` starts with a wait of 41 ms. The tests wait for 40, 30 and 20 to 40 ms in a row, and the first of those was not traced. |
| The compile's requests | 0.3 | Each of 16 jobs makes 970, with 135 ms inside the daemon, 85 ms of waits for second copies and fetches, and about 90 ms between a reply and the next request. |
| Git's threads | 0.25 | `status` and `commit` each ask about 11,000 files, since attributes live for a second. Twenty followers answer only 80 to 150 requests a millisecond. We did not find what they wait for. |
| One thread's requests | 0.9 | About 7,000 in the unpacking, 3,000 in git's listing, 1,500 in its commit, 1,400 of `make`'s before the link, and each test's 150. A followed one takes 25 to 60 µs in all, and any other about 150. |

The first two rows leave 1.25 s of the aim for all the rest, which now takes about 1.9. A new file takes 12 requests, of which 6 are for directories and attributes that are not durable, and so [may not be cached](../crates/mirror/README.md#four-rules).
GNU ld still makes 20,000 writes and 22,000 reads of its output, each a request, since a writer's descriptor is direct.

Three things are worth trying next. Small files' pages could be stored in the kernel at their OPEN, which would spare a READ and the GETATTR that follows one. A file that its own mount has rewritten need not have its pages dropped by another thread at its next OPEN,
which costs the link 100 waits of 0.4 ms. And FUSE over io_uring has a queue for each processor, but is off unless a parameter of the module is set, so it was not tried.
