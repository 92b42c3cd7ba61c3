# The independent checks

Somebody who wrote none of the code lists what the documents promise, and runs [the history checker](history-checker.md) against
each promise. [reliability.md](../docs/reliability.md#the-last-check) has the latest counts. This is the account of that check, and of those before it.

## At ee79a62

This pass had 18 minutes, with four to seven scenarios at a time on 16 cores, beside the outside suites and the tests by hand. `watched-crowds` passed with seed 285880, which had failed at 6bd967a.
With seed 847321, 38 of 39 scenarios passed, and **`flags` failed**. It was not run again. All six outside suites passed, on the release build. These scenarios were not run:
`fast-log-changes`, `fast-log-lapses`, `full-load`, `interruptions`, `long-cuts`, `long-handovers`, `long-pauses`, `long-stalls`, `lost-batches`, `majorities`, `one-way-cuts`, `read-only`, `rejoins`, `slow-store`, `soak` and `throttled`.

**The failure in `flags`.** An `execve` took 7.2 s, across a 5 s pause of its own daemon, while other mounts replaced the program seven times. The mount lapsed 0.35 s before the call failed with `ENOEXEC`.
The checker records that error as an empty file if a `stat` then succeeds. The kernel also gives it when its second read of a program fails, and that mount had itself written the program 0.7 s before the call.
By hand, a descriptor that has read a file which its own mount has just written does give `EIO` after a lapse. So this was probably an allowed error. But the history cannot rule out a short read,
and about 80 lapses under loops of `execve` gave no `ENOEXEC` and no wrong read. In some of those, `close` failed with `EIO` on a file that the lapsed mount had only read.

**`fallocate` can leave the kernel with an old size.** Mounts A and B have a file of 2,992 bytes open, and B has sent it with `sendfile`. A writes 188,128 bytes and calls fsync. Up to 4 ms after that fsync begins,
B calls `posix_fallocate(184000, 16)`. Once both have returned, `sendfile` on B stopped at 184,016 bytes in 17 of 765 rounds. With two more programs sending the file it did so in 39 of 607, and sent zeros for bytes 2,992 to 4,096.
It was still so 50 ms later. An `fstat` or an `open` cures it, and `read` was always right. 6bd967a does the same. With `ftruncate`, `pwrite` or `fchown` in its place, about 1,000 rounds of each were right. The cause is not known.

**The fix itself.** Three programs sent a file for 30 s, while a fourth called `fchown` in a loop and another mount changed the file's size.

| Calls of `sendfile` that sent zeros | 6bd967a | ee79a62 |
| --- | ---: | ---: |
| In the new last page, of about 135,000 on a file that grows and shrinks | 12 | 0 |
| Anywhere, of about 210,000 on a file that only grows | 268 | 4 |

Those four were in the rest of the old last page, which semantics.md allows, and there were none without the `fchown`. Probably the daemon's GETATTR showed a newer size than the SETATTR's reply, which then lowered it again.
Reading the fix showed no deadlock, and no way for an older size or mode to go unnoticed. Its limit of 250 ms can be reached: with `link` and `unlink` of the same file in the root directory, 2 of about 20,000 calls of `fchmod`
took over 200 ms, and the longer one 266. At 6bd967a the same test held up one `link` and `unlink` for 9.5 s, until the daemon assumed a deadlock.

## At 0858e43, fe1b272 and 6bd967a

The code changed twice during this check, so it has three passes. All used release builds, on 16 cores of one virtual machine with Linux 7.3. Every earlier check had been on 6.18.
[The runs on separate machines](last-check-on-machines.md) have a page of their own, and [reliability.md](../docs/reliability.md#the-last-check) has the counts.

| Commit | Seed | Scenarios | Operations | Result |
| --- | --- | ---: | ---: | --- |
| 0858e43 | 769513 | 28 | 10,322,213 | All passed. The pass was given up when the steward's code was rearranged, and so was a run of the simulator that had found nothing yet. |
| fe1b272 | 541102 | 55 | 18,169,191 | All passed, and so did the six outside suites. Two of the simulator's seeds failed. |
| 6bd967a | 285880 | 42 | 10,998,939 | **`watched-crowds` failed.** The others passed, and so did the six outside suites. |

The person who made the check read all of the rearranging, and saw no change of behaviour. The scenarios that were not repeated at 6bd967a are
`batch-blackouts`, `fast-log-lapses`, `lapses`, `long-cuts`, `long-outage`, `long-pauses`, `long-stalls`, `majorities`, `moved-names`, `one-way-cuts`, `partial-cuts`, `rejoins` and `soak`.
Of those, only `soak` has a handover.

Four or five scenarios ran at a time, beside the simulator at the lowest priority, so the cores were seldom idle. At fe1b272, `full-load` had them to itself. It averaged
**2,774 changes and 355 fsyncs a second** on 25 mounts for 14 minutes, faults included, and its median second had 3,097 and 404. At 6bd967a it averaged 2,462 and 289, beside other scenarios and programs.
The pass at fe1b272 had 328 kills of a mount, not counting those that end a run or replace a lapsed one, 138 pauses, 100 cuts, 36 outages, 67 spells of a flaky, throttled or slow store,
18 faults in one of two stores, 108 blows in mid-handover, 63 restarts and SIGTERMs, 169 cleanups, 8 killed imports and 4 damaged objects.

### The zeros in `watched-crowds`

One `sendfile`, with no `fstat` before it, returned 180,224 right bytes and then zeros for the 3,792 bytes of the last page. Another mount had just grown that file from 2,992 bytes
to 184,016, and its close had not returned yet. The other mounts' reads at that moment were right, and so was the stored file. The scenario was overlapping `full-load`, at a load average of about 260.

[semantics.md](../docs/semantics.md#what-the-kernel-does-without-asking) allows zeros in the rest of the *old* last page. These filled the *new* one, so that allowance does not cover them.
We then ran two programs that copy a file with `sendfile` while several mounts resize it. They made 4.7 million copies on 6bd967a, and 4.8 million on bf02899, a build from before this
round's changes. Each build gave the documented zeros 70 or 80 times, and neither gave the new kind. We do not know the cause, nor whether Linux 6.18 has it too. The FUSE adapter is
the same in all three commits of this check, and the scenario had passed on the first two. It was not run again.

The cause was found afterwards, and [fixed in ee79a62](telling-the-kernel.md#a-size-that-comes-with-a-setattr).

### The waits

These are the longest operations on the mounts that a stall did not strike, in `stalls` and `long-stalls`.

| Stall | 0858e43 | fe1b272 | 6bd967a, `stalls` only |
| --- | ---: | ---: | ---: |
| A mount other than the steward is paused or cut off | 1.9 s | 1.9 s | 1.9 s |
| The steward is paused or cut off | 2.2 s | 2.2 s | 2.0 s |
| Seven of twelve are paused, the steward among them | 2.1 s | 1.9 s | |
| Seven of twelve are cut off from their peers, and the steward is not | **4.6 s** | **3.8 s** | |

The documents had no figure for the last row, which is now [a known issue](../docs/known-issues.md#stalls-and-lapses).

At fe1b272 the longest operation took 90 s, in `full-load`. Among those that had no excuse to fail it was 40 to 41 s in the four scenarios that pause programs for 40 s, 26 s in `long-stalls`,
22 s in `flags`, 20 s in `throttled`, 18 s in `slow-store`, 16 s in `fast-log-changes`, and at most 13 s elsewhere. We did not trace the one in `flags`. By the logs, it was probably on the mount
with read-only credentials, which read the lanes for every call once the writers had been killed at the end.

### The simulator

At fe1b272, seeds 510,000,000 to 510,099,999 made 216 million calls in 1,480 simulated hours. No promise was broken, but two seeds failed the judge of progress, as they do at 0858e43.
One was an unmount of 18.7 s, and the other a mistake of the judge ([both stories](going-on-in-time.md#the-rare-stalls)). The fix for the first is what made the third pass necessary.

A second reading found that fix safe, since the steward leaves as a crash would, after it has saved everything. Two remarks concern only time. The steward does not check that the only candidate
is the one that failed to take over, so a healthy mount can be left to replace it the slow way. And with two stuck writers, the office can still go back and forth.

### Tried by hand

Comparing the documents with the checker's rules showed promises that nothing judged. We tried these on real mounts, at 0858e43 unless the row says otherwise.

| Promise | What we did | Result |
| --- | --- | --- |
| A writer lapses after 30 s, give or take a second | Paused a steward, another mount and a lone mount, for 28 s and for 32 s. | After 28 s all three carried on. After 32 s every fsync failed, and the unsaved byte was not seen. |
| Unsynced changes are stored within about a second | Killed all mounts some time after a change, ten times for each kind and wait. | New names survived after 1 s, an append to an open log after 2 s, and a deferred close after 0.2 s. With waits of 0.1, 0.5 and 0 s, none did. |
| A call fails after 40 s, and the mount then carries on (fe1b272) | Silenced the store for 53 s. | `fsync`, `stat` and `mkdir` each gave `EIO` after 40.0 s. The staged write was saved afterwards. |
| No call uses a cached name without asking the daemon, on Linux 7.3 too | Stopped the daemon just after a lookup, and made 13 kinds of call through that name, 11 of them also as a user. | All waited, except that `openat2` with `RESOLVE_CACHED` gave `EAGAIN`. |
| Every `stat` is fresh (fe1b272) | Called `statx` with `AT_STATX_DONT_SYNC` on a descriptor. | **It showed an old mode**, as that flag asks. semantics.md now says so. |
| A full volume never fails a close or an fsync for its quota | Kept five mounts at a quota for 90 s, through 8 kills and 7 pauses. | There were 39,226 refusals of a create or a write, and none of a close or an fsync. Every confirmed file that had not been removed was whole. The volume ended 0.25 MB over its 20 MB, and 13 inodes over its 400. |
| A lease on a prefix of names leaves each name one winner | Had 12 programs on six mounts create numbered names in one directory while others stole and read them, through five pauses. | Each of 9,905 names had one winner, and no read was stale. The stewards granted 769 prefixes. |
| Builds of one protocol version work together (fe1b272) | Ran `stalls`, `handovers`, `cuts` and `variety`, with each mount drawn at random from that build and bf02899, whose read leases are longer. | All passed, in 356,242 operations on 21 mounts of each build. |
| `--threads 4` and a fast log change no answer (fe1b272) | Ran `variety` with the first, and `stalls` with the second. | Both passed. |

We also ran two scenarios with `--mounts 2` at 6bd967a, to aim at its fix. Neither reached the new code, so only the simulator has run that. `handovers` passed.
**`brief-cuts` failed**, with 3,571 errors on mounts that the judge took to be untouched, although it found the five promises kept. With two mounts, a cut of the steward from its peers also cuts the other
mount from its only peer. The steward wins that tie, and so three times it suspended the other and took its lock, which lapsed it. semantics.md allows that, but the checker records the cut against the steward alone.
We left the judge as it is.

### The tests against sabotage

At 6bd967a, `moved-names` caught the checker's sabotage of cached names, with 3,194 violations of promise 2. The checker's other ten sabotages were not run.

Fourteen patterns of the simulator's `sabotage.sh` had been rewritten for fe1b272, and there was time to run nine of them. Seven were caught, and **two were missed**.
Both rules are still in the code, so these are gaps in the tests.

- No test noticed when a steward ignored the read lease that the head passes on from a suspended mount. A test of the steward alone now does (8d987fb).
- No test of the simulator noticed when the time that the store was down counted as a mount's silence. `nobody_is_sealed_for_the_time_that_the_store_was_down`, among the steward's own tests,
  is about that rule, and the script now runs those tests too. It does fail without the rule.

The patterns remove the same rules as before, so the tests had probably stopped reaching these cases earlier. The other 67 patterns were not run.

## At dd02e84

This is the report as it was written then.

Somebody who wrote none of the code compared the documents with the checker's rules, [added what was most needed](#before-dd02e84-what-the-checker-did-not-cover),
and ran the history checker on a release build of **dd02e84**, once, with seed 735873. **All 52 scenarios passed, and so did a run on 28
separate machines with partitions and losses of power.** The same histories also passed the judge of c10285c, which is stricter.
**In the simulator no promise was broken, but 4 of 120,000 new seeds failed** the judge of progress.

One fix to the kernel's adapter came later, in **f7779f0**. On a release build of that, 40 of the scenarios ran once more, with seed 815629, and
all passed, in 9.7 million operations. The other twelve, which are among the longest, and the run on separate machines were not repeated.
The last change, bf02899, sets a threshold of the allocator, and has been through only `scripts/test.sh` and the 17 short scenarios, on a release build with
seed 305955, which its author ran. All passed. The figures below are of dd02e84.

| | 52 scenarios | Separate machines |
| --- | ---: | ---: |
| Operations | 20,329,606 | 2,142,864 |
| Changes among them | 5,187,286 | 1,180,084 |
| fsyncs among them | 1,515,787 | 145,386 |
| Calls that failed, each with [an excuse](../tools/checker/README.md#what-is-checked) | 135,578 | 15,358 |
| Mounts, counting each remount | 1,083 | 93 |
| **Checks, of which none found a violation** | | |
| 1. Confirmed data survives crashes | 4,436,213 | 687,444 |
| 2. Confirmed changes are seen; renames are atomic | 57,506,715 | 3,809,163 |
| 3. No missing, foreign or torn bytes | 11,030,324 | 633,672 |
| 4. A lapsed writer gets no false success | 752,326 | 7,007 |
| 5. No divergence without the store | 2,341,056 | 332,575 |
| Locks, `O_EXCL` and renames have one winner | 990,910 | 273,770 |
| Appends lose and overlap nothing | 1,528,353 | 40,171 |
| Listings and directory mtimes are fresh | 45,151,526 | 2,791,634 |
| Moves of directories make no loop and lose nothing | 107,956 | 14,243 |
| Link counts are right | 45,230 | 6,503 |
| A new mode or owner holds on every mount | 816,497 | 42,385 |
| With `--rejoin`, a lapsed mount writes again | 6 | not tried |
| `tarn batch` succeeds only once its work is durable | 30,661 | not tried |
| An import is whole or absent | 8 | not tried |
| A fork stays whole | 6 | not tried |
| `tarn watch` reports every confirmed create | 25,048 | 7,909 |
| No errors on other mounts, `ESTALE` included; nothing hangs | 16,408,178 | 1,854,514 |
| fsck passes | 104 | 2 |
| Damage gives errors, and is named | 2,075 | not tried |

A listing counts as one check for each name that it could have shown. A clean run shows only that a fault is rare.

**Each scenario ran on one machine**, with a network namespace for each mount. `soak` and `full-load` shared 24 cores with other work, and the rest
ran one or two at a time on machines of eight cores. `full-load` averaged **2,739 changes and 342 fsyncs a second** on 25 mounts for 11 minutes,
faults included; its median second had 3,126 and 395. In all there were 318 kills of a mount, not counting those that end a run or replace a
lapsed one, 126 pauses, 96 cuts, 34 outages, 67 spells of a flaky, throttled or slow store, 18 faults in one of two stores, 108 blows in mid-handover,
61 restarts and SIGTERMs, 158 cleanups, 8 killed imports and 4 damaged objects.

The longest operation took 60 s, in `long-outage`. Among those that had no excuse to fail it was 40 to 47 s in the four scenarios that pause programs for
40 s, 26 s in `long-stalls`, 20 s in `throttled`, 19 s in `slow-store`, 16 s in `fast-log-changes`, and at most 13 s elsewhere.

**On separate machines**, 25 writers, a `--read-only` mount and one with read-only keys each had a virtual machine of two cores, and the store one of eight, for
seven minutes. The load averaged **2,725 changes and 335 fsyncs a second**, faults included, and the median second had 3,070 and 380. The clocks agreed within
11 ms at the start and 26 ms at the end, and the judge was given 30. The longest operation took 45 s, or 14 s among those that had no excuse to fail.

- Power was lost twice by all 28 machines, and once by the store's alone. That dropped whatever the caches and the store had not synced.
- The steward was cut from its peers for 15 s, cut from the store for 15 s, paused for 5 and for 40 s, sent SIGTERM, and killed.
- One machine was frozen for 41 s, and another was cut off for 15 s. For 10 s, nobody could reach the store.
- Half of the mounts could not hear the other half for 12 s. Then two other halves were parted both ways for 15 s.

**In the simulator**, seeds 73,000,000 to 73,099,999, and the next 20,000 with a fast log, made 279 million calls in 1,796 simulated hours. These failed,
in ways that [the long run](#the-simulators-long-run-at-8143cde) had also shown. They were not traced, and are not fixed:

| Seed | What the judge found |
| --- | --- |
| 73050293, 73076574 | A mount that started while the store was struggling took over 15 s. |
| 73090604 | A wait for a commit on an unharmed mount, one of 25, took over 15 s. |
| 73119065, with a fast log | An unharmed mount was suspended. |

**The daemons' logs showed one flaw that the judge excuses**, which was not fixed then. In `lost-logs`, on both builds, a steward that came back from a
15 s cut called an object missing just before it learnt that it had been deposed. At f7779f0 a `read` failed with `EIO` for that. Nothing had been lost.

### Stalls, on separate machines

At 284ed8e, in a development build, 25 writers each had a virtual machine of two cores and kept to their own areas. They made 2,917
changes and 462 fsyncs a second for 285 s, faults included. Every promise was kept in 1,458,628 operations, and calls failed only
during the outage and on the one mount that had to lapse.

| Fault | Longest call on the other mounts | The mounts that it struck |
| --- | ---: | --- |
| The steward is cut off for 15 s | 2.3 s | resumed |
| Another mount is paused for 20 s | 2.0 s | resumed |
| The steward and another are paused for 10 s | 3.4 s | resumed |
| Twelve mounts are parted from the other thirteen for 12 s | not measured | resumed |
| Nobody can reach the store for 70 s | | carried on |
| A writer is paused for 40 s | not measured | lapsed |

At 9d57159 the main job ran on one machine of eight cores, with 5 and with 25 mounts, and one daemon was stopped for 10 s in each of 30
rounds. Every answer was right. A round took about 23 s, and the three slowest took 32.5 to 33.2 s. The main job has not been run with a cut.

### The checker against sabotage

`tools/checker/sabotage/run.sh` builds Tarn with each of six small patches, and requires the
checker to catch each. At dd02e84:

| Promise | Sabotage | Scenario | Violations |
| --- | --- | --- | ---: |
| 1 | close and fsync return while their PUT is in flight | `blackouts` | 17,016 |
| 1 | `tarn batch` succeeds without waiting for the store | `batch-blackouts` | 126 |
| 2 | a mount keeps reading under a lease that it gave back | `calm` | 3,065 |
| 3 | another thread's close commits half of a `write` | `crashes` | 17 |
| 4 | a lapsed writer carries on under a new id | `zombie` | 1,314 |
| 5 | close and fsync report success after waiting 3 s for the store | `store` | 8 |

### The simulator's long run, at 8143cde

**The long run** (`scripts/test-long.sh simulation`), with the code of 8143cde: 100,000 seeds that nobody had run before, and 20,000 more
with a fast log. It judged 279 million calls over 1,791 simulated hours. **No promise was broken, but eight seeds failed**, as did
from three to seven in each 100,000 on the builds before. So the script can still fail, for these reasons, which are not fixed:

- A mount that is starting takes over 15 s (three seeds). Where that was traced, it had backed off from a throttling store.
- A call on an unharmed mount stalls (two seeds). Where that was traced, the steward's lane alone was held up, or the office was
  passing between wedged mounts.
- An unharmed mount is suspended (one seed). Where that was traced, it was one of two that could not reach each other, and it resumed.
- An unmount reports `ESTALE` for writes to a file whose creation by another mount was lost (two seeds). The error is right, and the judge does not expect it.

On earlier builds the judges also objected to a change that was made again although a lock taken *after* it had been lost, and to a
change that was lost by an unmount which reported that. Both were the judges' mistakes, and can recur.

### Outside suites and long runs

**Outside suites**, by `scripts/conformance.sh`, all at 1fb30e8:

| Suite | Result |
| --- | --- |
| pjdfstest 0.2.2 | 397 of 398 pass and none fails. The other is skipped: it needs a known `LINK_MAX`. 13 of them remount read-only, and run in a second pass. |
| fsx 0.3.2 | 100,000 operations with no mismatch: reads, writes, mappings, truncations, holes, `sendfile`, `copy_file_range`, syncs and reopens. |
| fio | 861 MiB written on one mount and verified on another: sequential, random, unaligned, direct and mapped. |
| dbench | 60 s of four clients on each of two mounts, with no error. |
| stress-ng | 36 file stressors with `--verify`, 3 s each, and none fails. That is too short for `filename` to get past probing which characters are allowed. |
| CPython 3.11 | 24 file and OS test modules, all passing, with their scratch files in the mount. |

**Long runs**, by `scripts/test-long.sh`, at a05ea89:

| Run | Result |
| --- | --- |
| A file of 30 GB | Written half on each of two mounts, and read back right on a cold one. It has no holes, but compresses well. |
| 2,000 mounts, of which 1,000 crash | Besides a seal for each crash, the store holds 3 objects, as it did after the first ten. Mounting and listing still take 3 reads: 1,186 bytes, against 946. |
| Random operations | 40 seeds of 3,000 operations each. |
| Ceph RGW 16.2, SeaweedFS 4.48 and moto 5.2 as the store | Of the 81 tests in `posix/` and `programs/` (at 6d814f9), all pass on SeaweedFS. On moto, which checks no keys, the 77 that need none pass. On Ceph 80 pass, and [one failed](../docs/known-issues.md). |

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
| Calls that failed, all but one with [an excuse](../tools/checker/README.md#what-is-checked) | 155,777 | 14,511 | |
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

**On one machine**, all 40 [scenarios](../tools/checker/README.md#scenarios) took 19 minutes on 22 cores, with some other work beside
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
