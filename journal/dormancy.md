# An idle volume kept a steward

A mount that nobody used swapped the head every six seconds, and one with read-only keys read it several times a second. For 400,000 mounted
workspaces the first alone would be 67,000 PUTs a second, or $1,200 an hour.

## The designs

| | Requests when idle | The next call | What it adds to the protocol |
| --- | --- | --- | --- |
| Renew less often | fewer | a swap | Nothing, but a newcomer must watch a crashed volume for that much longer. |
| Stay listed, and mark the head as asleep | none | a swap | A third state of a volume. Every newcomer and command must tell a sleeper from a corpse, and cannot. |
| **Leave, and join again** | none | a read and a swap | Nothing. |

Only the last was built. The model needed no change, since it has mounts that leave and newcomers. With the store at 20 to 80 ms the roofline of the next call is 40 to 160 ms, and 30 mounts
on a busy machine took 58 to 175, with a median of 109.

**The steward sleeps last.** A handover would stall the mounts that are at work, and save no request. It also waits until no checkpoint or compaction is left, since a call that came during its retirement
would wait for those. If leaving keeps a call waiting for 10 s all the same, the mount gives its id up as if it had crashed.

**Fifty-five seconds.** Sleeping and waking cost about as many PUTs as half a minute awake, and caches were dropped after a minute already.

**Waking needs the store.** A member that is cut off from the store alone can still close small files through its steward, but a dormant mount cannot read the head. At fifty seconds `kept-writes-without-a-store-fail-other-closes` failed,
probably for that reason. The longer time does not mend it, so such a member now [stays awake](sleep-trials.md).

## What a newcomer's path did not cover

- No compaction asks a dormant mount what it holds. So it first has the kernel forget what it can, and stays awake if anything but directories is left. Of those it keeps the attributes,
  and shows them with no links if the inode is reclaimed. Otherwise a shell in one could not even `cd ..`.
- `move-log` to the same place changes the secret and not the log, so the store's own check let a sleeper through, to become a steward that nobody could dial. It now compares the secret.
- A mount that is starting gives up on a steward that it cannot reach for 4 s. One that wakes must not.
- A gap in the feed makes a new inotify watch report everything. So the gap is made when the mount falls asleep, and not when the watch's own call wakes it.
- `statfs` and `tarn status` read the view with no lease, and that could now be days old. They read the head first.

## A close can wait 1.65 s after a wake

A read-only mount of a paused volume cannot say that it exists, so whoever opens the volume [waits out its pages](bugs/polling-mount-keeps-old-pages.md) before confirming a change in place to an older file.
Such a rewrite, just after a wake, took 1,649 to 1,676 ms. Reads, new files and saves by rename do not wait.

The sleeper could leave its address in the head, for such a reader to call. But a reader that gets no answer cannot tell a dead sleeper from one behind a cut. Then either it never maps a file until somebody
replaces the head, or it can show old bytes after a close. So the wait stays.

`mapped-file-keeps-a-volume-busy` stays too. A mapping is an open file, and nothing shows whether it is idle.

## Memory: the target of 4 MB is missed

These are the anonymous MB of a daemon and its sentinel, 70 s after a task: medians of 20 or 30 mounts of `tarn-bench idle --size small --files 6000`, built without LTO.

| | MB |
| --- | --- |
| dormant, with the caches dropped and the heaps trimmed | 5.52 |
| **and the two worker threads replaced** | 4.98 |
| and the heaps and stacks of ended threads trimmed (77707e8d, reverted) | 4.98, and 0.06 more of page tables |

Single mounts also tried the allocator's settings on top of the second row. One arena, four, no per-thread cache and no padding each gave back 0.2 to 0.5 MB, about as much as mounts differ. Each changes the allocator under load, so none was kept.
A later trim, once the last reader thread has gone, gave 0.12 to 0.41 and was kept.

Of the 4.98, **1.66 is the executable's relocated constants**, which each of the two processes has its own copy of. Stacks and the C library take 0.7. The heap has 0.7 in use, in about 1,400 blocks with no large source, and those keep the
other 1.9 from being given back. So the roofline is about 3.1 with a heap that could be compacted.

An executable that is not position-independent shares those constants. But a daemon that runs as root and parses what tenants send would then have its code at a known address, so that is not the default.
A small program of its own for the sentinel would save 0.8, and starting the daemon afresh as it falls asleep about 1.9. Neither was built.

### With 1,000 mounts

One run of each build on 32 otherwise idle cores, without LTO, of `tarn-bench idle --size small --files 6000 --seed 3838 --mounts 1000 --at-once 64`. Fifty more mounts, for the last column, ran beside a8b8603e's.

| | a8b8603e | b94ab51c | the same, not position-independent |
| --- | --- | --- | --- |
| anonymous MB: median, p99, most | 4.76, 16.9, 19.7 | 5.54, 7.43, 9.76 | 3.69, and at most 5.26 |
| requests of all, a second | 167 | 0 | |
| cores of all | 0.72 | 0.11 | |
| the next call, ms: median, most | 97, 2,480 | 103, 164 | |
| then a rewrite in place, ms: median, most | 187, 3,153 | 1,666, 1,698 | |

So the median has **risen** since a8b8603e, and only the tail has fallen. It is also 0.56 above the 4.98 that was measured before daemons could have heirs; the cause was not found.
The whole run took 2,856 s of processor against 1,558, nearly all of it outside the idle minute, and that was not looked into either.
