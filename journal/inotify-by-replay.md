# inotify events come from replaying each change

**The problem.** With an edit on one mount, vite on another served the old code for ever, and `tsc --watch` found no errors
in a broken file. [`tarn watch`](change-feed.md) had the changes, but every program would have needed glue to use it.

**Options.**
- *FUSE notifications.* In a prototype they raised only `DELETE_SELF`, on a watch of the file itself.
- *Tell users to poll.* A pass over 60,000 files took 5 to 8 s, and takes leases from the writers.
- *Replay.* The kernel raises an event for any call that succeeds, whoever answers it. So a thread of the daemon repeats the
  change, and is answered with success and no effect. No name is cached, so that thread alone can be shown a name as it was.

## What makes it safe

A lookup that contradicts a dentry makes the kernel drop it. That unmounts whatever is on it, and breaks `getcwd` and
`/proc/self/exe` for programs that have done nothing wrong. Showing a new name as absent, so as to create it, is such a
contradiction. So each lookup of the replaying thread is checked as it arrives: if the kernel holds what has that name now, the
lookup fails with `ENOMEM`, which is an error that leaves a dentry alone, and `MODIFY` or `ATTRIB` is raised on the real inode instead.
A dentry that is being checked existed before the request was sent, so this check has no race. To keep the fallback rare, each round first
asks the kernel to evict the inodes concerned, which it does only if nothing is using them. Phantom nodes then stand in for them.
With that check removed, the tests find a running program shown as `(deleted)` and a bind mount gone.

`CLOSE_WRITE` needs an open for writing, which would give a racing `exec` `ETXTBSY`. Executables are never opened, but a file can
become one while it is open. The kernel sends an `exec`'s OPEN before it denies writers, so that OPEN waits for our close.
It is the only request that waits for the replay by design. Others can meet the lock of a directory for the length of one call.

The calls are harmless only on our own mount. A name on which something else is mounted would pass them to another
filesystem, where they would be real, so nothing is opened without `RESOLVE_NO_XDEV`.

## What is replayed

The plan was to replay in every directory that the kernel holds. On a worker that is nearly all of them, `target/` and
`node_modules` included. But the `fdinfo` that shows that a process has watches also lists them, with their nodes, so only what is
watched is replayed. A change that matches no known watch is kept until a look that began after it came, so a new watch loses nothing.
Looks follow requests, rest for a hundred times the processor time that they took, and so use about 1% of one core
([since limited](bugs/one-user-turns-inotify-off.md) for each user).
Beside four loops of `find`, they took 27 to 29 ms in six seconds, of the daemon's 3.5 to 4.2 s.
A mount that nobody watches keeps no table, and one that gets no requests has no timer.

## Leases: the first version slowed the writers

The first version found out what has a name now by an ordinary lookup. That took the writer's leases, and it needed a
timeout and retries, since the thread holds a directory's lock meanwhile. But the kernel can have learned a name only from this mount's
own view, so reading the view without a lease is enough. The timeout and the retries went too.

Sixteen threads each saved 60 files by write and rename, on a store at 20 to 80 ms, while `inotifywait -r` ran on another mount.
These are alternating runs of a development build, on 24 cores with a load of 130 to 250, so they show little but the direction.

| The writer's seconds | unwatched | watched | the watching daemon's processor seconds |
| --- | --- | --- | --- |
| leased lookups | 3.80, 4.53, 4.65 | 4.99, 4.95, 4.85 | 1.51, 1.00, 1.48 |
| no lease | 3.46, 3.76, 4.71 | 4.07, 3.81, 4.44 | 0.75, 0.75, 0.73 |

Every run reported all 960 names. Unwatched, that daemon used 0.04 to 0.07 s.

## What it costs the main job and the busy workspace

The baseline is the same build with the replay never started and no callers noted, which takes two lines. `--watch` runs `inotifywait -r` on the first mount.
The builds took turns on an otherwise idle virtual machine of 32 cores, with the store at 20 to 80 ms.

    tarn-bench resume --cold-only --mounts 5 --resumes 8 --side-by-side 2 --target tarn,baseline --baseline PATH   # and with --watch

| median and range of eight | without replay | with it | ratio |
| --- | --- | --- | --- |
| the cold round, unwatched, s | 28.1 (27.6 to 29.3) | 28.2 (27.4 to 28.8) | 1.00 |
| its daemons' processor time, s | 18.1 (17.2 to 19.2) | 18.2 (17.7 to 19.5) | 1.01 |
| the cold round, watched, s | 28.6 (28.0 to 29.3) | 28.8 (28.1 to 30.2) | 1.01 |
| its daemons' processor time, s | 33.1 (31.9 to 34.1) | 35.0 (33.2 to 36.4) | 1.06 |

The watcher's own walk through 60,000 files costs the daemons far more than the replay does.

    tarn-bench busy --size small --seconds 12 --warm-up 2   # and with --watch

| 25 mounts, four runs each, ms | every operation, median | its p99 | each other mount's cores |
| --- | --- | --- | --- |
| unwatched, without replay | 2.40, 2.50, 2.62, 2.69 | 90.2, 90.3, 87.6, 90.1 | 0.190 to 0.203 |
| unwatched, with it | 2.74, 2.86, 2.77, 2.73 | 90.2, 90.6, 87.7, 92.0 | 0.208 to 0.220 |
| watched, without replay | 2.92, 3.34, 3.83, 2.84 | 89.4, 91.4, 101, 91.3 | 0.205 to 0.235 |
| watched, with it | 11.9, 3.66, 3.31, 3.28 | 130, 94.7, 89.8, 93.9 | 0.234 to 0.321 |

The p99 is within 3%, but the median is 8% higher with no watcher and 11% with one. The watching daemon used 1.6 to 1.7 cores in place of 1.2. The host was taking processor time from this machine, which may
explain the one bad run. An earlier attempt, with two benchmarks side by side, varied threefold from run to run and showed nothing.

A mount that nobody watched was looking in `/proc` ten times a second, and here all 25 do so on one machine. It now looks twice a second, so its first watch can wait half a second for its first event.
These runs, of 10 s, followed that change. The relay had become cheaper meanwhile too, so they cannot say how much of the difference is due to it.

| 25 mounts, three runs each, ms | every operation, median | its p99 | the first mount's cores |
| --- | --- | --- | --- |
| unwatched, without replay | 1.78, 1.97, 2.16 | 98.4, 96.9, 101 | 0.56 to 0.64 |
| unwatched, with it | 1.82, 2.01, 2.17 | 97.7, 99.8, 99.7 | 0.58 to 0.64 |
| watched, without replay | 1.86, 2.07, 2.38 | 99.2, 98.6, 99.2 | 0.83 to 0.99 |
| watched, with it | 2.29, 2.12, 2.39 | 101, 101, 101 | 1.53 to 1.56 |

Unwatched, the median is 0.5 to 2.2% higher. Watched, it is within 3% in two runs and 23% higher in the third, and the p99 is 2% higher in all.

## A second was too long to wait for the store

The feed has only durable changes, and one that nobody synced stayed in memory for a second. It now stays for 0.6 s. The price is that a
mount which makes only such changes stores up to 1.7 batches a second, in place of one.

| From the call to its event, median and worst of six, ms | after 1 s | after 0.6 s |
| --- | --- | --- |
| write and close | 42, 52 | 23, 40 |
| unlink | 1,110, 1,138 | 720, 739 |
| mkdir | 1,134, 1,154 | 745, 771 |
| write, close and rename | 125, 162 | 720, 730 |

The last row got slower for another reason: the leased lookups had made the writer store its rename early.

## Wrong guesses

- *Unlinking any name of a dead file raises `DELETE_SELF`.* It did not while the kernel still had another name for it, so that one is evicted first.
- *A watch keeps its directory reachable.* It pins the inode but no dentry, so an idle mount forgets the directories above it. The way down
  then comes from the table of names.
- *An event may be late without harm.* If this mount removes a file before another's creation of it is replayed, the last event would say that it
  exists. So this mount's own change is replayed too, when it has overtaken one.

## Watches that are sent to another process

A descriptor can be sent to a process that never makes a request. We swept every process only if a thread had been caught adding a watch, by a look at its first request, and had then ended. A sender that made
any other call first, or only closed its copy, left a deaf watch. And changes were not kept while the descriptor was in a socket.

| Option | Cost |
| --- | --- |
| Replay always | About 0.6 cores on a busy mount, by the figures above. |
| Look at the system call behind every GETATTR | A read of `/proc` for each step of each path. Not built. |
| **Sweep whenever there have been callers and another mount has changed something** | A sweep rests for 100 times the processor time of its reads, and for 2 s at least. A lone or idle mount makes none. |

Other mounts' changes are kept until a sweep has ended, and for 15 s while any socket holds descriptors, since nothing shows what those watch. That replaces the look at first requests and the tracking of
recipients and their heirs. What is left: a process that receives a watch and makes a request before the next sweep is taken to have added it, and misses the changes in between. That was [narrowed later](bugs/watch-whose-recipient-uses-the-mount-misses-events.md).

We then measured that on a machine with 5,000 more processes, of ten descriptors each, where a sweep costs about 1.5 s. Another mount made 20 changes a second. These are milliseconds of the daemon's processor time,
in one run each on a busy machine, for the first 15 s and the next 200 s.

| The mount is | As first built | Now |
| --- | --- | --- |
| never used | 40, 430 | 40, 410 |
| used once | 1,840, 4,420 | 70, 2,490 |
| used ten times a second | 2,160, 6,630 | 350, 6,520 |

The rest held sweeps to about 1% of a core, but the first came before any rest, so 100 new mounts would have spent minutes at once. It now waits as if one had just been made. And a change that came during a sweep
made another one owed, with no caller at all, so a mount that was used once never stopped. It now stops, and lists no processes while it waits. What still grows with both mounts and processes is
older: a mount that is in use reads each new process once, at about 0.3 ms.
