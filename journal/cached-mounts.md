# Can the kernel keep its answers after all?

**This option has been [withdrawn](withdrawing-cached-mounts.md).**

**The problem.** A plain mount's kernel [keeps nothing that it could repeat unasked](kernel-caching.md), so every component of every path costs a request. Tools that mostly read took 15 to 35 times a disk's time.
[A table in shared memory](stat-table.md) helps only with `stat`, and only in programs that load its library.

**The decision.** `tarn mount --cached` lets the kernel keep attributes for up to a second, and everything else behind them. It is an option because one such life can outlast a stopped daemon, which only [a run's gate](run-input.md) can hide.

| Question | Chosen | The alternative, and why not |
| --- | --- | --- |
| How long does a name live? | Until it is withdrawn, behind its directory's attributes. | A second, like attributes. A warm tool would look up every name again after each pause. |
| How are doubtful names withdrawn? | One by one. | By the connection's epoch, all at once. One contended directory would empty the whole mount's cache. |
| May a LOOKUP give attributes a life? | A file's first may, and all replies wait if a notification misses its inode. | Only a GETATTR, which needs no hold. That was built first, and cost a cold walk one more request for each file. |
| Who may use a kept listing? | One handle at a time, with the same names kept in the daemon. | Any handle, with offsets from a hash or a generation. The kernel can lose its pages midway, and goes on by an offset into a listing that the daemon must then still have. |
| What of a member's rename? | It starts again, without its source's life. | Invalidating the target's directory. A descriptor from `O_PATH` still showed an outsider the new name. |

## Requests

These are counts of the kernel's requests in a run, on 3 cores of a very busy machine, so they come with no times. The plain mount has the preloaded library.

| `tarn-bench resume`, a cold round on one mount | All | LOOKUP | GETATTR | READ |
| --- | ---: | ---: | ---: | ---: |
| Plain | 84,851 | 11,663 | 38,549 | 10,224 |
| Cached | 69,117 | 16,498 | 25,273 | 5,020 |
| Cached, and keeping what is not durable too | 63,694 | 14,949 | 21,417 | |

So the rule that nothing undurable is kept costs 8.5% more requests. About 11,000 of the GETATTRs follow a life that had ended before git's second pass, and a quicker machine should have fewer of those.

| `tarn-bench tools`, before a LOOKUP gave any life | Cold: plain | cached | Warm: plain | cached |
| --- | ---: | ---: | ---: | ---: |
| `git status` | 43,710 | 35,221 | 38,774 | 15,108 |
| `rg` | 141,275 | 75,201 | 137,792 | 37,858 |
| `find`, with a `stat` of each of 60,000 files | 59,355 | 157,525 | 49,652 | 78,930 |

These change nothing, so that rule does not touch them. The last row is worse: a walk that takes over a second asks once for each file, where the table answers without a request. So the table stays for now.

## What we guessed wrong

- We took a reply's life to begin once its attributes were in place. The kernel marks them valid first, so a concurrent `stat` can see the old times as valid.
- We expected directories to get their leases by ordinary use. But a check of permissions takes none, so once another mount had written in the root, every absolute path cost a request for good.
- The first tests read a file just before they changed it. A READ makes the kernel doubt its access time, so their `stat` could have asked the daemon for that reason alone.

## What was checked

The source of `fs/fuse` was read for Linux 6.18.71. For 7.3 only a recent `dir.c` was at hand, and the rest rests on tests, all of which ran on 7.3. On 6.18 a change of names invalidates all of a directory's attributes, and not only its times, which costs a GETATTR.

The seeded model runs four mixes of calls for 2,000 seeds each. It fails without any one of these: the invalidation, the withdrawal of names, receipts, the hold on replies, the invalidation before a lease is shared, the gate's refresh, and the rule on durability.

## Finishing it

| Fault | Cause | Now |
| --- | --- | --- |
| **A directory's old mode let a stranger in for up to a second**, with no fault, in 2 of 11 runs of the checker's `upgraded-races`. | The thread that replays events ends a directory's life, but has closed its descriptors of the connection. `EBADF` counted as success, and the life left the record. | That thread borrows the descriptor, and a failed invalidation ends the daemon. |
| `ETXTBSY` from an `exec`, in the same scenario. | The replay's open for writing keeps clear of an `exec` at its LOOKUP, which a kept name does not send. | That name is withdrawn first. |
| **The whole mount hung**, in one of twelve runs of the case for that. | From the threads' stacks and the code: a late reply's inode had come and gone, and its caller then waited for another thread's LOOKUP of the same name. A deep sleep was no receipt, and that LOOKUP's reply waited for the late one. | A sleep outside FUSE's code is a receipt. 56 crowded runs then held, but no test provokes it for sure. |
| A listing missed names across an upgrade. | The heir was left the last reply's names, but a handle that reads the kernel's copy can be anywhere. It also did not know that the listing was in use. | It is left them all. A listing of over 4,096 names is not kept, which bounds that. |
| A `read` beside an append stalled for 2.1 s, and ended at a page's end. | A short page waited for the kernel's size to fall whenever that was not known exactly. The writer was waiting for the page. | The mirror keeps an upper bound of the size too. |
| An old watch heard a run's first 250 ms. | A run's first survey took in only the processes that had made requests. | It takes in all. That costs each start of a run a pass over `/proc`. |
| `ESTALE` from a `RENAME_NOREPLACE` onto a directory that another mount had just moved there, as in the checker's `watched`. | A refused rename's second try was known by its GETATTRs, and two lookups in a row wiped the record. A cached mount sends only the lookups. So it happened every time. | Any other request shows the second try. |
| The mirror could turn back a rename that had been turned back already. | It did not ask. | It gives such a call 2 s more. |
| A check under a directory's lock could wait 4 s and fail. That is from the code. | The caller's stack was read once, perhaps before it had gone to sleep. | It is read once the caller is asleep. |
| An idle open file kept the volume renewing leases. | Its pages might have been a mapping's. | They go with the read lease once. A fault then comes with no GETATTR before it, as no `read` does, and keeps the lease from then on. |

The old mode was first blamed on the upgrades, on the order of steps in the kernel, and on the recall of leases. A stress of modes alone showed nothing in 6,000 changes. A log of every life and its end showed an invalidation that had no effect.
That scenario is one of the few with watches.

**A hot mount's renames.** We had blamed second tries that wait for the store. A trace of 6 s had 257 restarts and not one such wait.
At 240 renames a second and a round trip of 2 ms, the kernel's one lock for renames is some 70% busy on a plain mount too. So whatever adds to the time under it tips the queue over.
Two things add to it: the restart, which takes that lock twice, and a check that waited a tick before it was let past doubtful names. The tick is gone, and a rename starts again only if an outsider may be in its target's directory.
**That this mends it is not shown.** On three cores of a busy machine the plain mount falls behind too. With `--mounts 3 --load 0.12`, a rename's p99 was 0.63, 2.58, 1.33 and 0.97 s before and 0.10 and 3.82 s after, and 1.83, 1.15 and 1.51 s when plain. It needs the idle 32 cores.

**What ran on cached mounts**, on three cores. The checker had four mounts, and ran each scenario once unless it says otherwise.

| | Result |
| --- | --- |
| `quotas`, `races`, `variety`, `upgrades`, `runs` (four times), `replacements`, `moved-names`, `flags`, `drafts`, `run-stalls`, `watched-crowds`, `handovers`, `pauses`, `cuts`, `kills`, `calm`, `rejoins`, `lulls`, `linkers`, `crowds`, `upgraded-runs`, `replaced-runs` | Passed. |
| `watched`, `upgraded-races` | They showed the faults above, and passed twice each once those were mended. One run of the second also had [an `EINTR` from `sendfile`](../docs/known-issues.md). |
| The checker's other scenarios | Not run. |
| The 516 tests of `tarn`, with id maps and quotas | 493 passed. 21 are about a plain mount, or about what the option gives up, and nextest's profile `cached` leaves those out. In two hostile ones a mount was suspended for not answering in time, with eight tests side by side. They passed by themselves, and the cause was not traced. |

## The tools' rows

`tarn-bench tools --rest --target disk,run,cached`, as an ordinary user in a run, at 0ff760da. Each group of rows had 8 cores of an otherwise idle 32-core machine. These are seconds, in three runs. The plain mount has the preloaded library.

| Warm | Disk | Plain | Cached, after a rest | Cached, at once | Over the disk's | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `git status` | 0.053, 0.077, 0.070 | 1.16, 1.16, 1.17 | 0.51, 0.51, 0.53 | 0.34, 0.42, 0.36 | 7.3; 5.1 | 6; 3 |
| `rg` | 0.045, 0.050, 0.045 | 1.03, 1.18, 1.30 | 0.52, 0.50, 0.46 | 0.37, 0.39, 0.34 | 11; 8.2 | 10; 5 |
| `find`, with a `stat` of 60,000 files | 0.27, 0.28, 0.26 | **2.53, 2.95, 2.71** | 3.02, 3.17, 2.84 | 2.91, 2.82, 2.62 | 11; 11 | 6; 3 |
| `eslint` | 2.24, 2.58, 2.38 | 3.78, 3.51, 3.08 | 2.78, 2.71, 3.31 | 2.95, 2.70, 2.89 | 1.2 | 1.5 |
| `tsc`, on its second pass | 1.92, 1.79, 1.75 | 2.68, 2.91, 2.57 | | 2.50, 2.34, 2.64 | 1.4 | 1.5 |
| `vitest`, likewise | 2.19, 2.74, 2.49 | 4.79, 4.37, 4.60 | | 3.29, 3.36, 3.07 | 1.3 | 1.5 |

| Cold | Plain | Cached | The daemon's processor time: plain | cached |
| --- | --- | --- | --- | --- |
| `git status` | 1.67, 1.89, 1.93 | 1.21, 1.35, 1.40 | 1.23, 1.50, 1.53 | 1.11, 1.29, 1.30 |
| `rg` | 2.12, 2.12, 2.27 | 1.45, 1.36, 1.30 | 4.29, 4.21, 4.73 | 2.67, 2.58, 2.44 |
| `find` | **3.35, 3.97, 3.58** | 5.12, 5.78, 6.40 | 2.43, 3.00, 2.62 | 3.88, 4.45, 4.99 |
| `eslint` | 3.92, 3.33, 3.04 | 3.52, 3.08, 3.13 | 1.12, 0.95, 0.81 | 0.77, 0.63, 0.67 |
| `tsc` | 2.74, 3.29, 2.75 | 2.94, 2.93, 3.17 | 0.76, 0.99, 0.75 | 0.64, 0.68, 0.80 |
| `vitest` | 4.97, 4.89, 4.67 | 4.83, 4.68, 4.56 | 4.76, 4.66, 4.45 | 2.97, 2.94, 2.84 |

Three rows ran only on three cores of a busy machine, so they are rough. These are medians of three warm passes, with the range. JuiceFS was not run.

| Warm | Disk | Plain | Cached |
| --- | --- | --- | --- |
| `import pandas` | 0.43 (0.42 to 0.50) | 1.07 (0.75 to 1.16) | 0.63 (0.54 to 0.68) |
| 50 MB, 20 times, in pieces of 32 KiB | 0.16 (0.09 to 0.18) | 1.44 (1.40 to 1.80) | 0.27 (0.27 to 0.34) |
| 100,000 reads of 4 KiB at random | 0.08 (0.08 to 0.13) | 3.25 (3.23 to 4.20) | 0.13 (0.13 to 0.14) |

**`find` is slower when cached, so the table stays.** A cold `git status` no longer takes the daemon more processor time than on a plain mount.

The daemon's profiles of `find` and `rg` are flat: a quarter to a third is switching between threads, and no function of ours has 3%. So what is left is the number of requests, at about 35 µs each on that machine.

| | Requests | What they are | The disk's time and 10 µs for each, over the disk's |
| --- | ---: | --- | ---: |
| `git status`, at once | 6,616 | An OPENDIR and a RELEASEDIR for each directory. | 1.9 |
| After a rest | 16,756 | Also a GETATTR for each inode. | 3.4 |
| `rg`, at once | 28,290 | Those two, and an OPEN, a FLUSH and a RELEASE for each file. | 7.3, if it had one thread |
| `find` | 78,616 | Those two, and a GETATTR for each inode. It takes over a second, so it never finds a life left. | 3.9 |

One thing was tuned: a run on a cached mount tells the library that there is no table. Each process had asked for one, and asked again every 256 calls. That was not timed by itself.
Only READDIRPLUS could refresh a directory's files in one request. It was not built: each of its lines is a LOOKUP's reply, with a life, a receipt and a count for an heir, and an earlier prototype of it made a cold `git status` half as slow again.
