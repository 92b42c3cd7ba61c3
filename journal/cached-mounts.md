# Can the kernel keep its answers after all?

**The problem.** A plain mount's kernel [keeps nothing that it could repeat unasked](kernel-caching.md), so every component of every path costs a request. Tools that mostly read took 15 to 35 times a disk's time.
[A table in shared memory](stat-table.md) helps only with `stat`, and only in programs that load its library.

**The decision.** `tarn mount --cached` lets the kernel keep attributes for up to a second, and everything else behind them ([the design](../crates/mirror/README.md)). It is an option because one such life can outlast a stopped daemon, which only [a run's gate](run-input.md) can hide.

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
