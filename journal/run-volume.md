# The volume as a way out of a run

A close inside `tarn run` returns before it is durable, and [the gate](run.md) holds the run's output meanwhile. But `touch done`, an unlock or a line
in a log tells of the close just as well, and Tarn shows those to every mount at once. We knew it from a trial: with a plain batch in the place of a
run, a program that killed the daemons as soon as it saw such a sign lost the closed file by 11 channels of 13. The other two waited for other reasons: a batch's unlock, and the reader's own close.

The figures are single runs on a busy machine, with a store of 20 to 80 ms and two mounts. The install is a `tar x` of 4,000 files.

## The rule

Each change or close by a member sets a *mark* in the order of its mount's outbox. A key that is written at or after a mark is *withheld* until all before the mark is durable.
Every read of a key passes one place in a transaction, which notes the marks, and every reply passes one place in the dispatcher, which waits for them. No
operation knows of the rule, but staging, which changes no key, withholds its file's by hand. A mark travels as one flag on a batch: a lease already brings every batch that
its keys depend on, in order, so the steward did not change.

We built only the last of these. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| An outsider's every call waits while a close is pending | One PUT for each part of each path, throughout an install. |
| Show outsiders only what is durable | It needs a second view, and an outsider could not write on top of a stale one. |
| A transaction waits, and runs again | It never ends while the run keeps changing the key, and it would hold a file's turn meanwhile. |
| Withhold only what members write | A log's commit, a token's handover, the release of a `flock` and a child under `sudo` are no member's calls. |
| Flag every batch that follows a flagged one | Two mounts that share a file would pass the flag to and fro for ever, after the run had ended. |
| **Withhold by position, and hold the reply** | The wait is for a fixed point, so it ends. |

Two exceptions keep bystanders quick. A thread does not wait for keys that only it has written. And directories' times, which every path walk reads, count only for a real `stat`.

| An outsider, in another directory | No run | During the install |
| --- | --- | --- |
| A save, median | 33 to 35 ms | 34 to 38 ms |
| A `stat`, worst of 2,000 or more | 2 to 7 ms | 10 to 12 ms, and 5 to 10 on the other mount |

The price of holding a reply is that the wait can fail after the work is done. The reply then becomes `EIO`, and its handle and its node are taken back.

A preview of a directory's times brings no batch to wait for, so none is sent while a mark is pending. A `stat` takes leases that bring the batch.

## What the kernel tells by itself

There the member must wait, and the hard part is to know of the outsider in time.

- **inotify.** The lookout finds a watch up to seconds late. So a run begins with a survey of the processes that have used the mount (under 3 ms here; all of `/proc` costs 200 µs a process), and while it lasts
  each outsider's GETATTR is checked for `inotify_add_watch`. That makes an outsider's `stat` on that mount slower: 123 to 147 µs, against 68 to 101. Taking every GETATTR for a watch is free, but one
  `git status` outside would make a whole install wait.
- **Mappings.** A page that a member fills is shown to everybody, so that fill is held if an outsider has the file open.
- **FIFOs, and `flock` on a directory,** send no request. We can tell only that both sides have opened one, and then every close waits.
- **Paths.** `getcwd` and `/proc/PID/fd` show a rename with no request, which we had missed until an independent probe found it. Working directories are now found as watches are, and a rename above one, or above an open file, waits.
- **Cached names.** Our wrong guess was that the check of a directory's permissions was gate enough. But an outsider that had already passed it opened, with `O_PATH`, a directory that a member then moved there, and the first run of the
  tests lost a file that way. Now no withheld name is cached in a directory that an outsider has passed in the last 5 s. Caching none at all would cost each of an installer's renames of a directory up to 20 ms.

## The barrier

With nothing pending it is one `ioctl`, of 11 to 14 µs. Changes of locks do not count, so a reader of SQLite prints at once. Otherwise it has the changes sent, unraced, no
sooner than 50 ms after the last segment. Since whoever needs a close now hurries it, a run's closes gather for a second, and not for a batch's 100 ms.

| The install | PUTs | Barrier: median, p99 |
| --- | --- | --- |
| In a batch | 58 to 64 | |
| In a silent run | 14 to 22 | |
| With one barrier after another | 83 to 126, or 18 a second | 58 to 65 ms, 92 to 109 ms |

Members are also spared the waits before an exclusive unlock, after ld's `chmod` and after a lock file's removal. Each kept somebody from acting on work that could still be lost, which the marks now do. At first we
missed the requests for which the kernel names no caller. Those now count as a member's if only members have the file open:

| In a run | Before | After |
| --- | --- | --- |
| 50 times `flock lock sh -c 'echo > file'` | 2.0 s, 268 PUTs | 0.7 s, 4 PUTs |
| 50 unmappings of closed files | 53 PUTs | 9 PUTs |

## Failure

A run fails when its mount lapses, or loses its id while it carries another mount's changes, which is no lapse. With `--rejoin`, a member could then leave a sign of a lost close before it was killed. So a failed run's
members can change nothing. A close that fails has promised nothing, and fails only the exit status.

## Checks

The simulator's members close numbered files, and leave signs of their own closes and of other runs', in five ways, while mounts are killed, paused and cut off. Each episode ends by killing every mount at the moment when the outside
hears something new. 4,000 seeds lost no close that had been heard of. With replies not held, all five signs leak within 400 seeds, and without barriers the output does. Both sabotages are tests.
`deferred_closes/outsiders.rs` tries each channel on real mounts.
