# The independent checks

Somebody who wrote none of the code lists what the documents promise, and runs [the history checker](history-checker.md) against
each promise. [reliability.md](../docs/reliability.md#the-last-check) has the latest result. These are the checks that came before it.

## Before dd02e84: what the checker did not cover

The protocol had learnt to resume, the path from the kernel had been rewritten, and batches, a fast log, forks and inotify had
been added. Comparing the documents with the checker's rules showed these gaps.

| Promise | What judged it | What was done |
| --- | --- | --- |
| Moving directories never gives `ESTALE` | Nothing under faults: the judge excused it among contested names | The excuse was removed, and no scenario has needed it since. A separate program had 25 mounts exchange the same two directories for 40 s, and got no error in 895 exchanges and 2,988 calls beneath them. The longest call took 7.1 s, on an overloaded machine. |
| `RWF_APPEND` loses nothing, and the timer that commits a log tears nothing | Scripted tests. No append in the checker waited for over 300 ms unless a fault held it up | `slow-logs` was added. |
| Replaying changes for inotify shows no program an old state | Scripted tests. No scenario had a watch, so no daemon replayed | `watched` and `watched-crowds` were added. |
| `tarn batch` succeeds only once its work is durable | `batches`, which **missed the sabotage** that removes that wait | Its members also call `fsync`, so as soon as the store went down they waited anyway. In `batch-blackouts` they only close files. |
| A fork has every confirmed change | Scripted tests. `forks` requires only that a fork stays whole | A separate program took 13 snapshots and forks beside writes, renames, pauses and cleanups. They had all 9,583 closes that they owed, and each moving name once. The checker still lacks this rule. |

Two rules had been loosened since 4370cc6, and both still demand all that the five promises say. An unsynced change is owed to other
mounts only from the call that saves it, if its mount stalls in between. And a mount that had changed nothing before a long pause need not lapse.

With seed 437009, 44 scenarios then passed on release builds from 7829216 to 2333ba0: 10.5 million operations, on a machine whose
load average was between 100 and 400. The runs of `crowds` and `fast-log-changes` were void, because each was started twice in one directory
by mistake, so that two stores overwrote each other's objects. Six scenarios were left for the last check. The daemons' logs showed one flaw that no rule looks for. A steward
that had been deposed went on folding, missed the segments that its successor had deleted, and logged that `part of a file is lost` when nothing was (fixed by 6e9f117).

## At 9962eec

This is the report as it was written then. The `ESTALE` that it describes has since been fixed.

Somebody who wrote none of it
[reviewed the tests that had been changed](changed-tests.md), and ran the history checker
on a release build of **9962eec**, once, with seed 77. **The five promises held in all 40 scenarios, but
`one-way-cuts` failed: one `stat` gave `ESTALE` on a mount that no fault had touched.**

It happens when another mount moves a directory out of one that this mount has been syncing for over 100 ms, and
this mount looks at the new name. It needs no fault, earlier builds have it too, and the call succeeds once the `fsync` is
over. Three scenarios of the short set make those calls, so it can fail them, though it never has.

**The check before it failed too**, half an hour earlier, on 105f93f with the same seed: 16.0 million operations, and
the five promises held. In `full-load` the steward was cut from its peers, and 1.3 s later the store went down for 10 s.
The steward stood aside while nobody could take over, carried on when the store came back, and sealed the 24 healthy
mounts, so 887 calls failed with `EIO`. 9962eec is that build with the fix, and met the same two faults unharmed.

That was on one machine, with a network namespace for each mount. **The run on separate machines, with
power loss, is of 77507af and was not repeated.** Joining, standing aside, handover, visitors, the store
client and the kernel's caching have all been changed since.

| | 9962eec, one machine | 77507af, separate machines | |
| --- | ---: | ---: | --- |
| Operations | 16,213,255 | 1,474,549 | |
| Changes among them | 4,496,719 | 798,763 | |
| fsyncs among them | 1,224,565 | 120,962 | |
| Calls that failed, all but one with [an excuse](../docs/reliability.md#what-is-checked) | 155,777 | 14,511 | |
| Mounts, counting each remount | 960 | 117 | |
| **Checks** | | | **Verdict** |
| 1. Confirmed data survives crashes | 3,612,568 | 489,569 | kept |
| 2. Confirmed changes are seen; renames are atomic | 41,199,600 | 2,167,145 | kept |
| 3. No missing, foreign or torn bytes | 8,514,961 | 436,511 | kept |
| 4. A lapsed writer gets no false success | 573,100 | 5,460 | kept |
| 5. No divergence without the store | 1,308,438 | 275,952 | kept |
| Locks, `O_EXCL` and renames have one winner | 889,451 | 186,070 | kept |
| `O_APPEND` loses and overlaps nothing | 1,029,652 | 23,537 | kept |
| Listings and directory mtimes are fresh | 31,334,307 | 1,591,196 | kept |
| Moves of directories make no loop and lose nothing | 96,767 | 9,441 | kept |
| Link counts are right | 40,106 | 4,023 | kept |
| A new mode or owner holds on every mount | 627,077 | not tried | kept |
| With `--rejoin`, a lapsed mount writes again | 6 | not tried | kept |
| An import is whole or absent | 8 | not tried | kept |
| `tarn watch` reports every confirmed create | 26,290 | 6,752 | kept |
| No errors on other mounts; nothing hangs | 12,542,766 | 1,218,278 | **broken**, once, at 9962eec |
| fsck passes | 80 | 2 | kept |
| Damage gives errors, and is named | 2,872 | not tried | kept |

A listing counts as one check for each name that it could have shown.

**On one machine**, all 40 [scenarios](../docs/reliability.md#scenarios) took 19 minutes on 22 cores, with some other work beside
them. `full-load` averaged **2,803 changes and 353 fsyncs a second** on 25 mounts for 13 minutes, faults
included; its median second had 3,158 and 425. In all there were 250 kills of a mount, not counting
those that end a run or replace a lapsed one, 95 pauses, 83 cuts, 21 outages, 61 spells of a flaky,
throttled or slow store, 53 restarts and SIGTERMs, 123 cleanups, 8 killed imports and 4 damaged objects.
In mid-handover there were 62 more kills, 22 pauses, 22 cuts and 2 outages.

The longest call took 53 s, in `full-load`. Among calls that had no excuse to fail it was 40 s in `soak` and
`long-pauses`, which pause programs for that long, 19 s in `full-load` and `throttled`, 18 s in `slow-store`,
and at most 12 s elsewhere.

The short set also ran 21 times on eight cores, with a new seed each time, on the builds that led up to that one,
and every test but the model's and the simulator's ran 18 times. None failed. Other scenarios did fail on those
builds, and [the journal](history-checker.md#what-it-found-in-tarn) says why. One of those failures can recur: a
`sendfile` with no `fstat` first can send zeros from the last page of a file that grows during the call.

**On separate machines**, at 77507af, 25 writers, a read-only mount and a visitor each had a virtual
machine of two cores, and the store one of four, for seven minutes. The load averaged 1,848 changes and
280 fsyncs a second, faults included, and the median second had 2,045 and 325. Wall clocks were set up
to 12 hours apart. Allowing for that, they agreed within 13 ms, and the judge was given 30. The
longest call took 49 s.

- Power was lost twice by all 28 machines at once, the store's included. That dropped whatever the
  caches and the store had not synced.
- The steward was cut from its peers for 15 s, cut from the store for 15 s, paused for 5 and for
  40 s, sent SIGTERM, and killed.
- Other mounts were made mute for 15 s and deaf for 10 s, and one machine was frozen for 41 s.
- Half of the mounts could not hear the other half for 12 s, and were cut off both ways for 15 s. For
  10 s, nobody could reach the store.

The checker of that time found nothing on one machine either, at 77507af or the two builds before it.
It has since gained ten scenarios and several calls. At f054de4 it found nothing in 18 million operations,
and then a torn record in one run of the short set. So a clean run shows only that a fault is rare.
