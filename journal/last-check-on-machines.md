# The last check, on separate machines

Somebody who wrote none of the code checked a release build of **0858e43** on 27 virtual machines, with
[the history checker](history-checker.md) and seed 618407. **The five promises held in 2.6 million operations, through pauses, partitions
and losses of power. So did every row of the table in [semantics.md](../docs/semantics.md#when-things-fail) that concerns a fault.** One figure needs a
qualification: when all mounts write to the same files, an operation of several system calls took up to 3.1 s beside a stalled mount, against a goal of 2.5 s.
[A smaller repeat on fe1b272](#the-repeat-on-fe1b272) found no violation either.

## The machines and the load

Each of 25 writers had a machine of two cores. A mount that only read had one of one core, and the store one of four. All had AMD EPYC processors
and Linux 7.3.0, and were under 2 ms apart. The store added 20 to 80 ms to each request. Its objects and the mounts' caches were on disks that lose
whatever is not synced when the power fails.

There were two recordings, each made once, on a volume of its own.

- **Apart** (`--apart --pace 100`, 260 s). Each mount changes only its own part of the tree, so no stall excuses an error. It made **2,994 changes and
  418 fsyncs a second**, faults included, and 3,341 and 537 in the median second. It had to do without `--varied`, whose threads ignore `--apart` and share locks.
- **Shared** (`--varied --pace 100`, 285 s). It made **2,578 changes and 319 fsyncs a second**, and 2,863 and 337 in the median second.

A writer's machine was usually about 20% busy. The steward's was short of processor: it was over 90% busy for about half of the shared recording,
and for about a tenth of the other. The waits below include that.

## The judge's counts

| | Apart | Shared | Both |
| --- | ---: | ---: | ---: |
| Operations | 1,357,715 | 1,267,536 | 2,625,251 |
| Changes among them | 778,494 | 734,819 | 1,513,313 |
| fsyncs among them | 108,883 | 91,130 | 200,013 |
| Calls that failed, each with [an excuse](../tools/checker/README.md#what-is-checked) | 226 | 13,979 | 14,205 |
| Mounts, counting each remount | 27 | 88 | 115 |
| **Checks, of which none found a violation** | | | |
| 1. Confirmed data survives crashes | 366,246 | 434,341 | 800,587 |
| 2. Confirmed changes are seen; renames are atomic | 3,340,808 | 2,023,584 | 5,364,392 |
| 3. No missing, foreign or torn bytes | 352,029 | 345,247 | 697,276 |
| 4. A lapsed writer gets no false success | not tried | 57,805 | 57,805 |
| 5. No divergence without the store | 369,888 | 204,493 | 574,381 |
| Locks, `O_EXCL` and renames have one winner | 168,548 | 170,870 | 339,418 |
| Appends lose and overlap nothing | 21,222 | 20,289 | 41,511 |
| Listings and directory mtimes are fresh | 2,571,292 | 1,444,205 | 4,015,497 |
| Moves of directories make no loop and lose nothing | not tried | 8,176 | 8,176 |
| Link counts are right | not tried | 3,737 | 3,737 |
| A new mode or owner holds on every mount | not tried | 24,726 | 24,726 |
| `tarn watch` reports every confirmed create | not tried | 4,361 | 4,361 |
| No errors on other mounts, `ESTALE` included; nothing hangs | 1,323,390 | 1,032,933 | 2,356,323 |
| fsck passes | 2 | 2 | 4 |

The longest operation took 46 s, during the store's outage. Among those that had no excuse to fail it was 25 s, on a mount that was paused for that long.

**The first judgement failed, because it was given a wrong bound on the clocks.** It allowed them 30 ms, the figure of earlier checks, and reported
286 violations of promise 2 in one recording, and 12 of promises 2 and 3 in the other. Nearly all of its examples were answers on the reading machine, some of them showing bytes before anybody
had written them. Each machine's clock had been measured against the store's, before and after each recording. That machine's was 46 to 76 ms behind, and up to 62 ms from
another mount's. We judged the same histories twice more, and **neither judgement found a violation**:

- with a bound of 65 ms, on the histories as they were recorded;
- with a bound of 5 ms, after moving each machine's times by its measured offset. Every machine's four measurements lay within 0.2 ms of a straight line.
  This judgement is stricter than the first, and the table has its counts.

A second reader confirmed that the offsets were measured by round trips to the store's machine, independently of the histories.

## The faults, and how long the others waited

In the recording **apart**, no mount lapsed or was mounted again. Mounts were suspended 22 times, and resumed each time. The times are those of the checker's
operations, some of which are several system calls. The longest was always the replacement of a file: create, write, close, rename and fsync.

| Fault | Longest operation on the other mounts | On the mounts that it struck |
| --- | ---: | ---: |
| A writer is paused for 25 s | 1.9 s | 25.4 s |
| A writer is cut off from everything for 8 s | 1.9 s | 8.5 s |
| The steward is paused for 8 s, twice | 2.1 and 2.3 s | 8.7 and 8.6 s |
| The steward is cut off from everything for 12 s | 2.3 s | 12.8 s |
| The steward is cut off from its peers for 8 s | 2.3 s | 8.4 s |
| The steward hears but is not heard, for 8 s | 2.3 s | 8.3 s |
| The steward and another are paused for 8 s | 2.3 s | 8.6 s |
| Thirteen mounts are parted from the other thirteen for 12 s | 2.0 s | 13.6 s |
| Nobody can reach the store for 45 s | | 45.6 s |

In the **shared** recording the mounts compete for files and locks, so operations are slower even without a fault. The first column of times is for a sample of single system
calls: `stat`, `unlink`, `rmdir`, `utimensat`, and the fsync of a clean file. The second is for all operations but those that queue for a lock. Those took up to 8.7 s
with no fault near them, and up to 10.0 s on the other mounts beside one.

| Fault | Longest single call on the other mounts | Longest operation | The mounts that it struck |
| --- | ---: | ---: | --- |
| None, in three spells | 0.9 s | 1.4 s | |
| The steward is cut off from its peers for 12 s | 2.2 s | **3.1 s** | resumed |
| A writer is paused for 10 s | 1.6 s | **2.6 s** | resumed |
| The steward is paused for 41 s | 2.4 s | **2.9 s** | lapsed |
| Meanwhile a writer's and the reader's machines are frozen for 41 s, and `tarn gc` runs | 2.0 s | **2.9 s** | the writer lapsed, and the reader carried on |
| Thirteen mounts are parted from the other thirteen for 12 s | 1.9 s | **2.8 s** | five had lost a lock and lapsed, and the rest resumed |
| Thirteen cannot hear the other thirteen for 10 s | 2.0 s | **3.1 s** | four had lost a lock and lapsed, and the rest resumed |
| The steward's machine loses its network and its power | 2.4 s | **3.1 s** | mounted again |
| A writer's machine loses power | 1.9 s | 2.5 s | mounted again |
| The store's machine loses power, and is back within a second | 1.2 s | 1.8 s | no call failed |

**All the mounts' machines also lost power together three times, twice with the store's.** The last of those ended the recording, so the survey read only what the store had synced.
Every mount succeeded at its first attempt, within 0.4 s. The judge would have excused an error on any mount after a partition. But all errors except one were on the eleven mounts that had lapsed.

## The table of stalls, row by row

Besides the recordings, 18 scripted cases ran with no load on three machines of one core: two mounts and the store. Each case had a volume of its own, and ran once with the struck
mount as the steward and once with the other. All 248 of their assertions held, and the other mount always went on within 1.9 s.

| Row | Verdict | Evidence |
| --- | --- | --- |
| After a pause or a cut of under 30 s, the others go on within 2.5 s | **Holds** for mounts that work apart, and for the sampled single calls on shared files. **Longer operations on shared files took up to 3.1 s.** | The two tables above. |
| The stalled mount comes back with its open files and staged writes, and its programs see only a wait | **Holds** | Nine stalls of the recording apart gave no error. In the scripted pauses and cuts of 15 s, the fsync of a staged write waited and then succeeded, the other mount read those bytes, and the lock was still held. |
| If its lock was given away or its unsaved changes conflict, it gets errors, and there is no false success or silent overwrite | **Holds** | Nine mounts lost a lock under load, and lapsed. No unsaved change conflicted first there, so only the scripted cases show that half: an unsaved rename met another mount's rename to the same name. In those and in the scripted losses of a lock, every later fsync failed and the other mount's bytes stayed. |
| After an outage of the store that is longer than a lease, every mount carries on with its open files | **Holds** | In the outage of 45 s, 226 operations failed with `EIO`, each after waiting for over 30 s. All 25 writers had confirmed an fsync within 0.4 s of its end, and the descriptors that they had kept open still worked. In a scripted outage of 50 s, a staged write and a lock survived an fsync that had failed. |
| An idle mount that is frozen for over 30 s has no write lease to lose | **Holds** | All 194 fsyncs of the reader succeeded after its 41 s. Scripted mounts that had never written, or not for 36 s, saw the other's change and wrote again. |
| After a writer's pause of 40 s, every later fsync fails | **Holds** | No fsync succeeded on the two writers that were stopped for 41 s under load, not even the 71 of a clean file. The same held in the scripted cases for an old descriptor, a new file and a directory. |

The one error on a mount that had not lapsed was the reader's. It had a file open that was replaced and reclaimed while it was frozen, and `fstat` then gave `ESTALE`. The two writers that were
stopped each got the same once. [semantics.md](../docs/semantics.md#read-and-stat) allows that once a mount has been away for 30 s.

## What went wrong on the way

**The scripted cases failed at first, through a mistake in the script.** They were threads of one process, which also started other programs. Each such child inherited every case's descriptors.
Its closing them committed writes that were meant to stay staged, and it blocked on a paused mount while it still held a locked file open. So in one run on separate machines and one on a single
machine, four reads failed on mounts that had lost a lock, and in the former one close failed too. In a partial run, an fsync that had nothing left to save succeeded a second into a cut, before the lock was given away.
We gave each case a process of its own, and left what it expects unchanged.

A second reader checked that change as far as the evidence allows. The first version of the script was not kept, so the two versions could not be compared, but their output on separate machines could.
Both runs made the same 248 assertions, in the same order within each case, and at the same times to within 0.4 s, apart from the opening check of who is the steward. The 243 that had passed gave the same answers again.
The five that had failed with `EIO` passed by reading the other mount's bytes or by closing cleanly, and the present script accepts nothing else for them. It does give each case a process.
So nothing suggests that an expectation was loosened, though the output cannot show which other answers the first version would have accepted.

Tracing those failures showed two errors that semantics.md did not mention then, and now does. Neither is a false success.

- While a lapsed mount still has a descriptor whose lock was lost, a read of that file fails through any descriptor, even a new one.
- On a lapsed mount, closing a file that lost a change fails even if the descriptor is new and only reads.

A rehearsal on one machine combined `--varied` with `--apart`. A paused mount lost a shared lock and rightly lapsed, and the judge, which had not been told of the faults, objected to its errors.
A rehearsal of the shared load on four machines, with losses of power, passed in 83,405 operations.

## What was left out

The check of 0858e43 did not try `--rejoin`, `tarn batch`, imports, forks, quotas, damaged objects, a fast log, `--read-only`, read-only keys, SIGTERM, a cut from the store alone, a flaky store, or clocks that are set wrong.
Nor did it cut the steward and one other mount off together, which is [known to take about 4 s](../docs/known-issues.md#stalls-and-lapses). Most faults struck once, so the waits are samples and not bounds.

## The repeat on fe1b272

After [the steward's code was rearranged](structure.md), another checker who wrote none of the code repeated the shared recording on a release build of **fe1b272**, once, with seed 294731.
**The judge found no violation in 794,900 operations, and fsck passed before and after the survey.** The later fix to handovers, 6bd967a, came while the recording ran, and has [a run of its own](#once-more-on-6bd967a).

Seven writers and the store had machines of two cores, and a mount that only read had one of one core. The checksum of the running daemon was verified on each mount's machine.
The recording lasted 356 s, with 830 changes and 139 fsyncs a second, which is about a third of the load above. The rule for clocks was fixed beforehand: remove each machine's offset,
as measured before and after, and judge with a bound of 5 ms. The offsets were up to 80 ms, and three further measurements on each machine lay within 0.2 ms of the line.

| | fe1b272 |
| --- | ---: |
| Operations | 794,900 |
| Changes among them | 295,663 |
| fsyncs among them | 49,811 |
| Calls that failed, each with an excuse | 14,356 |
| Mounts, counting each remount | 37 |
| **Checks, of which none found a violation** | |
| 1. Confirmed data survives crashes | 205,255 |
| 2. Confirmed changes are seen; renames are atomic | 1,624,386 |
| 3. No missing, foreign or torn bytes | 375,293 |
| 4. A lapsed writer gets no false success | 189,857 |
| 5. No divergence without the store | 181,329 |
| Locks, `O_EXCL` and renames have one winner | 68,068 |
| Appends lose and overlap nothing | 25,723 |
| Listings and directory mtimes are fresh | 1,163,588 |
| Moves of directories make no loop and lose nothing | 7,740 |
| Link counts are right | 3,475 |
| A new mode or owner holds on every mount | 26,493 |
| `tarn watch` reports every confirmed create | 1,299 |
| No errors on other mounts, `ESTALE` included; nothing hangs | 596,915 |
| fsck passes | 2 |

The two columns of times below are defined as for the first shared recording. Operations that queue for a lock took up to 3.8 s beside a fault, and 5.2 s while the store was down.
The first four faults are ones that the check of 0858e43 left out.

| Fault | Longest single call on the other mounts | Longest operation | The mounts that it struck |
| --- | ---: | ---: | --- |
| The steward is cut off from the store alone for 10 s | 0.8 s | 1.9 s | another took over, and no call failed |
| A writer is cut off from the store alone for 10 s | 0.4 s | 0.9 s | no call failed |
| A writer gets SIGTERM | 0.3 s | 0.9 s | saved and ended in 0.4 s |
| The steward gets SIGTERM | 0.4 s | 1.0 s | saved and ended in 0.6 s |
| The steward, which was then the reader, is cut off from its peers for 12 s | 2.2 s | **3.3 s** | resumed |
| A writer is paused for 10 s | 1.6 s | 2.2 s | lost a lock and lapsed |
| The steward is paused for 47 s. For the last 41 s its machine and the reader's are frozen, and `tarn gc` runs | 2.2 s | **2.7 s** | the steward lapsed, and the reader carried on |
| Four mounts are parted from the other four for 12 s | 1.8 s | **2.7 s** | three lost a lock and lapsed |
| Four cannot hear the other four for 10 s | 1.8 s | 2.0 s | three lost a lock and lapsed |
| The steward's machine loses its network and its power | 2.0 s | 2.4 s | mounted again |
| A writer's machine loses power | 1.7 s | 2.1 s | mounted again |
| The store's machine loses power, and is back in about 3 s | 3.5 s | 4.0 s | no call failed |
| None, in two spells | 0.4 s | 0.9 s | |

The plan was to pause the steward for 41 s and to freeze a different writer, but the steward happened to be on that writer's machine. So only one writer was stopped beyond its lease, and none of its later fsyncs succeeded.
All the mounts' machines also lost power together three times, twice with the store's, and the last of those ended the recording. Every mount succeeded at its first attempt, within about 0.6 s.

All errors but one were on the eight mounts that had lapsed, or on the two that were ending after SIGTERM. The exception was the same as before: the frozen reader got one `ESTALE` from `fstat`, as did the frozen writer.
A rehearsal on one machine, without losses of power, passed in 110,868 operations.

## Once more, on 6bd967a

The same checker prepared a smaller run of that recording for the last change to Tarn's own code, with the same rules for clocks and faults and seed 851962. It had four writers, a reader and the store, each on a
machine of its own, and lasted 355 s. It had every fault of the table above, and the three losses of power of all mounts. **The judge found no violation in 674,449 operations**, of which 180,178 were changes and 34,818 fsyncs.
The checks of the five promises numbered 182,634, 1,543,451, 389,099, 225,280 and 212,554. Of the calls, 9,269 failed, each with an excuse. The longest wait with no excuse was 3.8 s, and both runs of `fsck` passed.
