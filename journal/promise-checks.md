# Checks of the promises

[The promise check](../tests/promises) records what programs see while faults strike, and judges that against
[a frozen list](../tests/promises/PROMISES.md), whose numbers these are. Whoever runs it has written none of the fixes. A *root* is the most specific promise that a violation breaks.

## What the first version missed

It ran SQLite under faults and never saw the lost commit. Its faults came at random moments, on mounts so busy that some other program's fsync stored
every change within milliseconds. It now also has scenes on an idle mount, files that two mounts change at once, mappings beside watchers, and a mount that starts as an outage ends.

| Commit | Profile | Seed | Verdict |
| --- | --- | --- | --- |
| ae38934 | `last-calls` | 5101 | Every addition finds its bug: the scenes break 1, 53, 56 and 72; staged files 25, 26 and 32; mappings 64, 68 and 79 (`EPERM`, `EIO`); the newcomer 36 and 71. As before, 14, 28, 29, 42, 46 and 75 break too. |
| ae38934 | `--self-test` | 5102 | All 53 doctored histories are caught. |

## Runs

No run since ae38934 has lost confirmed data. The roots are traced below.

| Commit | Profile | Seed | Broken at the root |
| --- | --- | --- | --- |
| c9cf914 (debug) | `last-calls` | 71301 | 42; 79 by the check's mistake |
| c9cf914 (debug) | `overlaps` | 71302 | 42, 43, 75; 79 by the check's mistake |
| ec17307 | `mixed` | 482911 | 42, 43, 46, 67; 13 by the old rule |
| ec17307 | `flags` | 90417 | 42, 43, 46, 67; 13 by the old rule |
| d10ad40 | `races --minutes 2` | 660482 | none |
| d10ad40 | `fast-log` | 337105 | 43, 67 |
| d10ad40 | `load` | 218736 | 43 |
| d10ad40 | `overlaps` | 905513 | 42, 43, 71, 75 |
| 1d336bd | `mixed` | 754209 | 43, 67 |
| 1d336bd | `mixed`, the first version of the check | 128664 | 43, 67, 68; 13 by the old rule |
| 1d336bd | `load` | 561348 | 43 |
| 1d336bd | `overlaps` | 839027 | 43, 71, 75 |
| 1d336bd | `flags` | 413790 | 43, 48, 67 |
| 1d336bd | `last-calls` | 692015 | 64 |
| 87efaca | `short` | 316407 | 43, 64; 13 until extended attributes counted as commits |
| 87efaca | `--self-test` | 316408 | 43, 64. Of 55 doctored histories 54 are caught, and one had no place in this history. |
| 0eb4483 | `last-calls` | 540217 | 64 |
| 0eb4483 | `flags` | 270913 | 43, 48, 64, 67 |
| b67f669 | `last-calls` | 336898 | 42, 64 |
| b67f669 | `overlaps` | 660736 | 43, 64, 66, 71, 75 |
| b67f669 | `load` | 393760 | 43, 64 |
| b67f669 | `mixed` | 386254 | 43, 64, 67 |

| Root | Reproducer |
| --- | --- |
| 42 and 46, up to ec17307 | `fallocate-hides-new-size`, since fixed. |
| 43, and 42 at d10ad40 | `stale-pages-after-stall`. In that 42, a flaky store kept a mount suspended for 4 s after its cut. |
| 42 at b67f669 | [Since found by reading](bugs/old-size-after-an-outage.md). Once, a healthy mount's `sendfile` had the old size 7 ms after an fsync that had waited out an outage. The commit came as the read leases ran out, so probably the wait for the other kernels expired while they could not ask. Two attempts at a case both held. |
| 48 | `own-unlinked-file-gives-estale`, found here. ae38934 has it too. |
| 64, and 66 at b67f669 | `handover-fails-a-write-beside-appends`, found here. Before appends were protected, that close succeeded and destroyed them. |
| 67 | `calls-wait-beyond-40-s`; for unlocks, the loop behind `locked-close-outwaits-deadline`. |
| 68 | `cold-read-gives-up-after-30-s`, found here. ae38934 has it too. |
| 71 | `steward-change-lapses-without-conflict`, or its kin `directory-move-lapses-after-steward-change`. |
| 75 | `close-eio-after-only-reading`. |

## Runs after pages were tied to the read lease

The profile `aimed` is new. At d77f543, with seed 481207, each of its additions finds its bug: `..` leads to the old parent (2, 11), a moved directory's lock has two holders (49),
a directory's time is late (11), a large read mixes two commits (13), a large synchronous write is short (64), a mount that is cut off shows an old page (43), and
three mounts lapse over a move of a directory when the steward changes (71). None of those shows in any run below.

No run lost confirmed data. The machine's load average was between 70 and 660, but the check itself never lagged. Each run had its profile's faults once, except the two that are marked,
which had long and overlapping faults: `cut:shared:50:both`, `outage:50`, `cut:apart:10:both&kill:steward`, `cut:reader:8:store`, `cut:steward:8:peers`, `flaky:15&handover&cut:shared:5:any` and
`outage:8&cut:reader:12:both`. The first also had `pause:shared+reader:40`, `pause:beside:8&kill:steward`, `cut:reader:8:peers` and `blackout`, and the second `pause:beside:8&handover`.

| Commit | Profile | Seed | Broken at the root |
| --- | --- | --- | --- |
| 83e6aff0 | `last-calls` | 353275 | none |
| 83e6aff0 | `last-calls` | 336898 | none; this seed once showed an old size after an outage |
| 83e6aff0 | `mixed` | 591435 | 43, 64, 67 |
| 83e6aff0 | `load` | 733500 | 43, 64; 2,156 changes and 357 fsyncs a second |
| 83e6aff0 | `overlaps` | 874316 | 43, 64 |
| 83e6aff0 | `flags` | 527803 | 43, 56, 64, 67 |
| 83e6aff0 | `fast-log` | 361663 | 43, 64, 66, 67 |
| 83e6aff0 | `aimed` | 902655 | 43, 64 |
| 83e6aff0 | `aimed`, long faults | 157394 | 43, 64, 67 |
| 6b3abc3d | `aimed`, long faults | 630918 | 43, 67 |
| 6b3abc3d | `mixed` | 268041 | 43, 64 |
| e686746f | `overlaps` | 745120 | 43, 64, 66 |
| e686746f | `aimed` | 583014 | 43, 64 |
| e686746f | `flags` | 419276 | 43, 64, 67 |

| Root | Reproducer |
| --- | --- |
| 43, on a paused mount | `stale-pages-after-pause`. |
| 43, on a dead mount | `stale-pages-after-daemon-ends`, found here. d77f543 has it too. Some of these are only a `sendfile` that ends short at the first page which its dead daemon cannot fill. |
| 56 | One transaction, on a mount that lapsed in a pause of 40 s, gave `SQLITE_CORRUPT`. That is SQLite's name for `EIO` from a read, and a read under a lost lock gave just that in a trial. The record cannot tell it from wrong bytes, so the rule stays. Every audit found the database intact. |
| 64 and 66 | `crash-fails-a-write-beside-appends`: the steward had been killed, paused or cut off, or another mount suspended. Once in `fast-log` the steward only unmounted, but that was taken for a crash, after an earlier outage of the log (`steward-never-asks-again`). |
| 67, at 83e6aff0 | `calls-wait-beyond-40-s`, `locked-close-outwaits-deadline` and `revoked-page-outwaits-deadline`, which was found here. All three hold at 6b3abc3d. |
| 67, for a file that is mapped | `waiting-fault-outwaits-deadline`, found here. It is the price of [revoking pages](bugs/stale-pages-after-stall.md), and holds at d77f543. |
| 67, for a listing at e686746f | `listing-behind-a-rename-outwaits-deadline`, found here. |

## Runs at 3f50d1d8

A release build, with each of a profile's faults once, and each run once. No run lost confirmed data, no daemon crashed, and every root is an expected failure.
Up to four ran at once, at a load average of 20 to 240, but the check itself never lagged. `flags` and `fast-log` were not run.

| Profile | Seed | Operations | Faults | Broken at the root |
| --- | --- | ---: | --- | --- |
| `mixed` | 18553 | 389,249 | 11 kills, 9 pauses, 5 cuts, 4 outages, a handover, a SIGTERM, a flaky store, killed programs | 43 |
| `load` | 30059 | 512,630 | 4 kills, 2 pauses, a cut, an outage, a handover, a flaky store, killed programs | 64; 2,164 changes and 350 fsyncs a second |
| `overlaps` | 19831 | 203,262 | 7 kills, 12 pauses, 4 cuts, 4 outages, 3 handovers, 2 SIGTERMs, 4 spells of a flaky store, killed programs | 43, 66 |
| `aimed` | 38144 | 159,449 | 2 kills, 4 pauses, 3 cuts, an outage, 2 handovers, a SIGTERM, a flaky store, killed programs | 43, 64 |
| `last-calls` | 30861 | 200,133 | 8 kills, 6 pauses, 4 cuts, 2 outages | none |

| Root | Reproducer |
| --- | --- |
| 43, on a paused mount | `stale-pages-after-pause`, 1,210 times. Each look began during its own mount's pause, or within 30 ms of its end. None was on a mount that was only cut off. |
| 43, on a dead mount | `stale-pages-after-daemon-ends`, twice, within a second of a SIGTERM. |
| 64 and 66 | `crash-fails-a-write-beside-appends`, four times. The steward had just been killed (twice), paused or cut off from the store. Each time the close gave `EIO`, and the daemon logged that the writes would destroy what another mount had saved. |

67 held, but only within the slack. The longest wait was 40.3 s in `mixed`. In `overlaps` some closes and fsyncs succeeded after 41.1 s, having met a paused steward and then an outage of 40 s.

The audits of `load` were slow: two took over 150 s, and one of those made 598,608 reads of the store, with no disk cache, on a snapshot of a volume that ended with 28,740 files.
Their answers were right. They were not compared with an earlier build's.

## Runs after the sentinel took over revoking

Release builds, each run once, with nothing allowed. Up to four ran at once, at a load average of 120 to 670, but the check itself never lagged. No run lost confirmed data, and no daemon crashed.
The profile `rough` is new, as are swaps of links, which the first `aimed` did not have. Its additions were not tried on an older build. Pauses and kills struck the daemon alone, and not its sentinel.

| Commit | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| 3dc1aa73 | `mixed` | 246400 | 384,483 | 67 |
| 3dc1aa73 | `load` | 262048 | 492,244 | none; 2,141 changes and 352 fsyncs a second |
| 3dc1aa73 | `overlaps` | 479623 | 203,547 | none, but 67 held only within the slack (40.6 s) |
| 3dc1aa73 | `last-calls` | 681351 | 198,271 | none |
| 3dc1aa73 | `aimed` | 913041 | 158,782 | 13, by a gap in the rule |
| 3dc1aa73 | `flags` | 134162 | 254,670 | none, but 67 held only within the slack (40.3 s) |
| 3dc1aa73 | `fast-log` | 854765 | 230,491 | 67 |
| 3dc1aa73 | `rough` | 126901 | 268,542 | 49 |
| 3dc1aa73 | `rough` | 744810 | 280,448 | none |
| 3dc1aa73 | `rough`, long faults | 284161 | 235,455 | 49, 67 |
| 3dc1aa73 | `--self-test` | 270241 | | The judge crashed, since it kept one fact from the undoctored history. With that mended, 66 of 67 are caught, and one had no place in this history. All 12 new ones are caught. |
| 28ef4b37 | `aimed` | 360472 | 168,698 | 49 |
| 28ef4b37 | `aimed` | 944450 | 165,135 | none |
| 28ef4b37 | `short` | 447955 | 166,406 | 66 |

The long faults were `cut:shared:50:both`, `outage:50`, `pause:shared+reader:40`, `slow:20:1700&pause:shared:5`, `slow:20:700&handover`, `walled:reject&kill:steward`, `walled:drop&pause:steward:5`, `term:shared` twice and `kill:shared`.

43 never broke, on a paused mount or a dead one, and neither did 64.

| Root | Reproducer |
| --- | --- |
| 49, on a slow store | `slow-rename-leaves-a-lock-behind`, found here. It holds at 71999aae, and is the price of [storing swaps](bugs/make-misses-old-times-put-in-place.md). |
| 49, at 28ef4b37 | None of its own. The store was ordinary, and the lookups gave up within 0.1 s, while an unrelated exchange ran. Probably that call held the kernel's rename lock before it had sent its RENAME, so that nothing accounted for the lock. |
| 66 | `two-stalls-fail-a-write-beside-appends`, found here. It is what `crash-fails-a-write-beside-appends` has left when the steward and another mount stall together. |
| 67, for renames | `swaps-of-links-outwait-deadline`, found here. It holds at 71999aae. One `open` of a moved directory's `..` also waited for 50 s while such a swap had the rename lock. |
| 67, for unlocks | `unlock-outwaits-deadline`. |
| 13 | Not Tarn's. A SIGTERM committed a file as 80 says, and its program made two more calls before the daemon ended. The rule knows a file's last two states, but not that SIGTERM commits. It has not been changed. |

Of the waits that were within the slack:

- Most calls that time out return after 40.0 to 40.2 s, and those that go through the kernel's pages after up to 40.4 s. A wait for a lock, which may begin before the outage, took 41.1 s.
- Some fsyncs succeeded after 40.2 s, just as an outage of 40 s had ended. That was not traced further. Unlocks and a rename took up to 40.6 s then, for the reasons above.
- A `write` took 41.2 s: `write-behind-a-later-sendfile-outwaits-deadline`, found here. It holds at 71999aae, where that write did not wait for a guard.

SQLite never gave `SQLITE_CORRUPT`. Its reads now fail with `ENOLCK` where 67 says `EIO`, which the record cannot show, since it has only SQLite's codes.
Once, in a cut of 50 s, it gave `SQLITE_IOERR_CORRUPTFS`, so some read still gave `EIO`. That may have been the one of the header, which comes before any lock.

## Runs at 5a7990ae and 7852a405

Release builds, fresh seeds, each run once, with nothing allowed and the judge unchanged. Up to four ran at once, and the check itself never lagged. No run lost confirmed data, and no daemon crashed.

| Commit | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| 5a7990ae | `mixed` | 121561 | 390,110 | 67, one unlock |
| 5a7990ae | `rough` | 519463 | 282,524 | none |
| 5a7990ae | `aimed` | 503384 | 169,637 | none |
| 5a7990ae | `flags` | 892426 | 259,322 | none |
| 5a7990ae | `fast-log` | 974257 | 246,025 | 67, five unlocks |
| 7852a405 | `mixed` | 897027 | 386,400 | 67, two unlocks and one create |
| 7852a405 | `load` | 48020 | 533,697 | none; 2,168 changes and 352 fsyncs a second |
| 7852a405 | `overlaps` | 8747 | 206,318 | none |
| 7852a405 | `last-calls` | 219780 | 197,573 | none |
| 7852a405 | `rough` | 742331 | 278,787 | 49, 115 times |
| 7852a405 | `aimed` | 108 | 169,941 | 49, 43 times |

| Root | Reproducer |
| --- | --- |
| 67, for unlocks | `unlock-outwaits-deadline`. |
| 67, for a create | `create-behind-a-swap-outwaits-deadline`, [since mended](bugs/create-behind-a-swap-outwaits-deadline.md). On a mount that was cut off from everything for 50 s, an `open` with `O_CREAT` gave `EIO` after 49.9 s. A `stat` of another name in that directory had begun 0.3 s earlier. |
| 49 | A moved directory's lock had two holders on one mount, as in `busy-parent-leaves-a-lock-behind` and `repeated-moves-leave-a-lock-behind`. Neither run was traced to one of those causes. In `aimed` it began before any fault. It is [mended since](bugs/busy-parent-leaves-a-lock-behind.md), whatever the cause. |

65 held only within the slack in three runs at 5a7990ae, where one killed steward held the others up for 2.6 to 3.2 s. In the three kills that we traced, its successor took office after 2.4 s.
[One cause](bugs/restarted-steward-holds-the-others-up.md) has since been mended. It was not new. These runs of `short` had eight kills of the steward and no other fault:

| Commit | Seed | Longest wait | Broken at the root |
| --- | --- | ---: | --- |
| ae38934 | 14138 | 3.1 s | 13, 14, 25, 26, 28, 29, 32, 42, 46, 64 |
| 71999aae | 1012 | 3.0 s | 64, a close beside appends |
| 5a7990ae | 11451 | 1.7 s | none |

**SIGTERM and 13.** `semantics.md` at ae38934 says that SIGTERM "commits what programs have written so far", so it allows the state that broke 13 at 3dc1aa73, going by the account above. That run's record was no longer there to read.
The judge's rule is too narrow there, and is still unchanged.

At 71999aae, in the maintainer's own runs, `scripts/conformance.sh` passed all six suites: pjdfstest, fsx, fio, dbench, stress-ng and cpython.

## Runs at 0c457dc2

A release build, fresh seeds, each run once, with nothing allowed. Up to four ran at once, at a load average of 50 to 210, but the check itself never lagged. No run lost confirmed data, and no daemon crashed.

| Profile | Seed | Operations | Broken at the root |
| --- | --- | ---: | --- |
| `mixed` | 371396 | 397,436 | 67, two unlocks; 43 by the check's mistake |
| `load` | 663641 | 506,685 | 43 by the check's mistake; 2,159 changes and 350 fsyncs a second |
| `overlaps` | 144254 | 203,215 | none |
| `fast-log` | 815269 | 267,099 | 67, two renames and an unlock |
| `flags` | 442438 | 254,323 | 67, an `ftruncate` and an `fallocate` |
| `aimed` | 793356 | 158,788 | 49, 32 times |
| `last-calls` | 439140 | 194,156 | none |
| `races` | 797541 | 105,231 | none |
| `rough` | 710303 | 276,187 | none |
| `lapses` | 269205 | 82,830 | none |
| `mixed`, long faults | 911640 | 177,945 | 67, an unlock |
| `overlaps` | 715495 | 200,800 | 47, once |

The long faults were `cut:shared:50:both`, `outage:50`, `cut:steward:50:store`, `pause:steward:40&outage:20`, `cut:shared:35:peers`, `outage:45&kill:steward` and `blackout`.

| Root | Reproducer |
| --- | --- |
| 67, for unlocks | `unlock-outwaits-deadline`. |
| 67, for renames | `repeated-swap-overtakes-a-queued-rename`, found here. |
| 67, for `ftruncate` and `fallocate` | `truncation-outwaits-deadline`, found here. |
| 47 | [`ENOEXEC` on a dead mount](bugs/exec-enoexec-on-a-dead-mount.md). The call began as every daemon was killed. |
| 49 | A moved directory's lock had two holders on one mount, with no stall. The two lookups after the move each took 80 ms, which fits `busy-parent-leaves-a-lock-behind`, but that is not proved. |

65 held only within the slack in `load`, where a killed steward held the others up for 2.8 s, and in the first `overlaps` a paused mount held one up for 3.7 s beside another fault. 67 did in both runs of `overlaps` (40.8 and 41.2 s).

**The check's mistake.** It took a short `sendfile` for the end of the file. Both times the count ended at a page's boundary, on a mount that had just lapsed or died. In `load` the call before had shown the new size, and the next gave `EIO`.
Now a call that ends short at such a boundary is followed by one at that offset. If that fails, the count is not taken for a size, and the failure needs its own excuse. If it returns anything, or nothing, the first count is judged as before.
The last two runs, at least, had that change, and with it `--self-test` (seed 553121) catches all 67 histories. It has [been reviewed](changed-tests.md).

**`relay` and `aside/`** are new, for the promises that the profiles leave out.

| Check | Seed | Calls | Verdict |
| --- | --- | ---: | --- |
| `relay`, 25 faults | 253562 | 51,420 | 48 and 50, once |
| `relay`, 45 faults, three containers | 267204 | 75,386 | 48 and 50, twice; 99 |
| `relay`, no faults, two containers | 811958 | 70,833 | 99 |
| `relay` with mostly renames, no faults | 627465 | 45,351 | 99 |
| The same, with cuts | 296628 | 54,184 | 48 and 50, seven times in 7 s |
| The same, with kills and SIGTERMs | 779071 | 52,867 | 99 |
| The six scripts in `aside/` | | | hold |

| Root | Reproducer |
| --- | --- |
| 99 and 101 | `removal-of-a-renamed-file-frees-no-quota`, found here. |
| 48 and 50 | [Since traced](bugs/unseen-root-is-sent-back-twice-after-a-stall.md). Under a daemon in a container, root's `rename` gave `ESTALE` though no other call was in that tree. Each call that we could trace moved another user's directory to a new parent, which is sent back to the kernel once. Each came within 10 s of another mount's cut, death or SIGTERM, and none in 116,000 calls with no fault. Aimed attempts, with stalls and without, all held. |

`relay` exercises 15, 39, 40 (links, and chosen times), 41 (but not set-id bits), 49, 50, 82, 83 (wall clocks ten minutes out), 99, 109 and 120. It allows the cache a fifth more than its size.
The scripts try 10, 33, 35, 55, 62, 63, 78, 84, 86 to 89, 91, 93, 94, 96 to 102, 106 to 109, 111 to 113, 116, 119 and 121. Most get one try of one clause: 107 only git, 116 only damaged objects, and 121 thirty crashes and not 128 mounts.

**Not exercised:** 9, 110, 114, 115, 117, 118 and 122.

## Runs at 7d6d279c

A release build, fresh seeds, each run once, with nothing allowed. Two ran at once on a busy machine, but the check itself never lagged. No run lost confirmed data.

| Profile | Seed | Operations | Broken at the root |
| --- | --- | ---: | --- |
| `mixed` | 757763 | 391,825 | 67, two unlocks |
| `overlaps` | 653182 | 185,890 | 36, 65, 66 and 67, all from one mount's wait of 137 s |
| `last-calls` | 137308 | 200,819 | none |

| Root | Reproducer |
| --- | --- |
| 67, for unlocks | `unlock-outwaits-deadline`. |
| 36, 65 and 66 | [`each-new-steward-restarts-a-redos-wait`](bugs/each-new-steward-restarts-a-redos-wait.md), found here. The listings lacked that mount's unsaved renames, until it had redone them. |
| 67, in `overlaps` | A `write` to an open log on that mount took 57 s of the same wait, of which the mount was paused for 9. Why it outlasted its deadline was not traced. |

## Runs at 9533e632

A release build, fresh seeds, each run once, with nothing allowed and the judge unchanged. Up to five ran at once, at a load average of 50 to 180, but the check itself never lagged. No run lost confirmed data.

| Profile | Seed | Operations | Broken at the root |
| --- | --- | ---: | --- |
| `mixed` | 382958 | 388,469 | 67, two unlocks; 47, once |
| `load` | 939154 | 500,853 | none; 2,157 changes and 347 fsyncs a second |
| `overlaps` | 614044 | 196,360 | none |
| `aimed` | 763556 | 165,549 | none |
| `last-calls` | 826968 | 198,473 | none |
| `rough` | 662666 | 284,910 | none |
| `fast-log` | 574293 | 241,364 | 67, two stores to a mapping |
| `flags` | 621809 | 261,490 | none |
| `relay`, 33 faults | 234772 | 57,346 calls | none |

| Root | Reproducer |
| --- | --- |
| 67, for unlocks | `unlock-outwaits-deadline`. They waited for 50 s, in a cut and in an outage of that length. |
| 67, for stores | The waiting fault of `sendfile-behind-a-waiting-fault-outwaits-deadline`. Both waited for 49 s, to the end of an outage. |
| 47, and so 79 | [`ENOEXEC` on a dead mount](bugs/exec-enoexec-on-a-dead-mount.md), which has no reproducer. The daemon was killed during the call's 3 ms. |

**65 held without the slack.** One killed steward held the others up for at most 2.0 s, in `load` and in `fast-log`. The longest wait for any one fault was 2.45 s, for a steward that was cut off.
Where two faults overlapped, and 5 s is promised, it was 3.1 s with a killed steward and 3.3 s with a paused one.

**67 held only within the slack in `overlaps`.** An outage of 40 s began 0.8 s into a pause of the steward. Calls of every kind that were waiting for that steward did not fail at 40 s, but were answered as the outage ended,
after up to 41.0 s. Why was not traced.

## Runs at b3f5f688

A release build, fresh seeds, each run once, with nothing allowed and the judge unchanged. All three ran at once on a busy machine, but the check itself never lagged. No run lost confirmed data, and no daemon crashed.

| Profile | Seed | Operations | Broken at the root |
| --- | --- | ---: | --- |
| `mixed` | 971970 | 382,445 | 67, one unlock |
| `load` | 260140 | 492,513 | none; 2,110 changes and 312 fsyncs a second before its faults |
| `overlaps` | 990711 | 202,459 | none, but 67 held only within the slack (40.3 s) |

The unlock is `unlock-outwaits-deadline`, which still fails on this build. It began 0.7 s into an outage of 50 s, and succeeded 0.4 s after its end.
In `overlaps`, the other mounts' longest call during a pause took 3.5 s.

## Runs at 9335c3d8 and a92f2076

Release builds, fresh seeds, each run once, with nothing allowed and the judge unchanged. The load average reached 600, but the check itself never lagged. No run lost confirmed data, and no daemon crashed.
The profile `wires` is new. Its first run recorded partial faults as whole cuts, and so called 453 closes confirmed with no store. Those labels were corrected, and the same record was judged again.

| Commit | Profile | Seed | Broken at the root |
| --- | --- | --- | --- |
| 9335c3d8 | `mixed` | 770546 | 67, three unlocks |
| 9335c3d8 | `load` | 169904 | none; 2,130 changes and 349 fsyncs a second |
| 9335c3d8 | `overlaps` | 115816 | none |
| 9335c3d8 | `wires` | 849764 | 64, 65, 71 |
| 9335c3d8 | `flags`, partial faults | 608227 | 66, once |
| 9335c3d8 | `aimed`, partial faults | 793049 | none |
| 9335c3d8 | `fast-log`, partial faults | 159053 | 65, 71 |
| a92f2076 | `mixed` | 294626 | 67, four unlocks |
| a92f2076 | `load` | 877114 | none; 2,142 changes and 341 fsyncs a second |
| both, on alternate mounts | `overlaps` | 339051 | none |

The *partial faults* were 18 of the kinds in `wires`, aimed more at shared mounts, and five of them beside a handover, a kill or a flaky store. `fast-log` also had `outage:10` and `blackout`.

| Root | Reproducer |
| --- | --- |
| 67 | `unlock-outwaits-deadline`. Each waited to the end of an outage or cut of 50 s. |
| 65 and 71 | [`resetting-steward-holds-up-the-rest`](bugs/resetting-steward-holds-up-the-rest.md), found here. In both runs the longest wait, of 17 s, was of a mount that resumed 15.2 s after it had asked to. A steward that lost 15% of its packets also held the others up for 4.8 s, which has no case. |
| 64 and 66 | `two-stalls-fail-a-write-beside-appends`: the writer's mount had been suspended. For 64, that was by the same steward. |

**Held only within the slack.** 67: calls that met an outage or cut of 40 s or more took up to 40.5 s. 65: partial faults of one mount held the others up for as much as 3.5 s, and so did a killed steward once, for 3.4 s, in `load` at a92f2076.
It was mounted again at once and took over. The first mount joined it 1.65 s later, and the other 23 over 0.65 s more. Under a light load the same takes 1.7 to 1.8 s, with either build. Every other single fault took at most 2.3 s.

**By other means, at 9335c3d8,** once each:

| Promise | What was tried | Verdict |
| --- | --- | --- |
| 9 | 1,000 mounts in 20.5 s, of 200 forks with 60,000 small files, each with a read, a save and an unmount. The volumes did not hold 30 GB. | Held: 250 PUTs and 282 GETs a second, none throttled, and no mount took over 0.42 s. |
| 110, 115 | `scripts/test-policy.sh` and `scripts/test-container.sh` | Held. |
| 117 | `upgrade.py` from 0c457dc2, and the run of two builds above | Held. |
| 118 | A container's role whose source fails, but not fstab or systemd | [Broken](bugs/failed-renewal-takes-the-machines-keys.md). Its case holds at a92f2076. |
| 121 | 128 mounts through kills, lapses, a handover, a freeze, an outage and the loss of all their machines | [Broken](bugs/retries-keep-128-lost-mounts-listed.md) by the last. Its case holds at a92f2076. |

114 and 122 were not tried, and `relay` and the scripts in `aside/` were not run again.

## Runs at 5a015242

A release build, fresh seeds, each run once, with nothing allowed and the judges unchanged. Two profiles ran at once, at a load average of 60 to 600.
The check itself lagged only in `overlaps` (3.3 s) and `flags` (6.7 s in all). No run lost confirmed data, and no daemon crashed. **65 and 67 are broken**, each also by a bug that was not listed. 9335c3d8 has both of those too.

| Profile | Seed | Operations | Broken at the root |
| --- | --- | ---: | --- |
| `mixed` | 119673 | 388,646 | 67, two unlocks |
| `mixed`, the first version of the check | 486839 | 314,504 | 67, two unlocks; 13 by the old rule |
| `flags` | 239130 | 277,052 | 67, an unlock |
| `fast-log` | 482668 | 238,689 | 67, an unlock and a `symlink` |
| `wires` | 553152 | 170,774 | 65, 54 times |
| `load` | 488868 | 538,712 | none; 2,157 changes and 348 fsyncs a second |
| `overlaps` | 575078 | 205,214 | none |
| `last-calls` | 688823 | 199,142 | none |
| `rough` | 157554 | 277,896 | none |
| `aimed` | 961763 | 170,521 | none |
| `lapses` | 638126 | 92,502 | none |
| `races` | 764459 | 119,494 | none |
| `short` | 964939 | 184,869 | none |
| `relay`, 34 faults | 996216 | 56,048 calls | none |
| The six scripts in `aside/` | 641578, for `family` | | none |

| Root | Reproducer |
| --- | --- |
| 67, for unlocks | `unlock-outwaits-deadline`. Each waited to the end of a fault of 50 s. |
| 67, for the `symlink` | [`lookup-as-an-outage-begins-outwaits-deadline`](bugs/lookup-as-an-outage-begins-outwaits-deadline.md), found here. It waited for 49 s. Its timing fits that case, but the record cannot prove the cause. |
| 65, 42 times | `resetting-steward-holds-up-the-rest`, for up to 8.0 s. |
| 65, 12 times | [`lossy-steward-holds-up-the-rest`](bugs/lossy-steward-holds-up-the-rest.md), for up to 5.9 s. It had been seen before, but had no case. |
| 13, and through it 3, 86, 88 and 92 | The first judge is out of date. Six files in snapshots and exports were exactly as an `fchmod` or `fsetxattr` had left them. Those calls [now commit](#rules-that-changed), as `semantics.md` says, and its list of commits lacks them. |

**Held only within the slack,** as judging each record again with `--slack 0` shows:

- 67, for other calls. Those that ran out of time took up to 40.4 s, in both runs of `mixed`, and in `flags`, `fast-log` and `overlaps`.
- 21, once in `rough`. A `stat` missed a write to an open log that was 1.002 s old.

65 needed no slack outside `wires`. The judge times mounts (6) only when all is calm, and those took at most 0.3 s. After faults they took up to 7.4 s in `flags`, and 17 s in `rough`, with a killed steward and a store that took 1.7 s.

**Exercised by the profiles,** 87 promises: 1 to 8, 11 to 32, 34, 36 to 40, 42 to 49, 51 to 54, 56 to 61, 64 to 77, 79 to 82, 84 to 88, 90, 92, 95 and 99 to 105.
**Only by `relay` or `aside/`,** most with one try of one clause: 10, 33, 35, 41, 50, 55, 62, 63, 78, 83, 89, 91, 93, 94, 96 to 98, 106 to 109, 111 to 113, 116 and 119 to 121.
**Not exercised:** 9, 110, 114, 115, 117, 118 and 122. A promise that held here can still be broken by one of [the known issues](../docs/known-issues.md), at which these programs do not aim.

## The checker's longer scenarios

All with seed 754291, once each, on a machine with three to fifteen times as much work as processors.

| Commit | Passed | Failed |
| --- | --- | --- |
| 87efaca | `slow-logs`, `containers`, `races`, `powerless`, `lost-logs`, `watched`, `watched-crowds`, `quotas`, `async-close`, `crashes`, `lost-batches`, `rejoins` | `contained-logs` |
| 341ab63 | `forks`, `long-outage`, `lapses`, `linkers`, `batch-blackouts`, `crowds`, `interruptions`, `moved-names`, `fast-log-changes`, `long-handovers` | `long-stalls` |
| 0eb4483 | `stalls`, `brief-cuts`, `read-only`, `read-only-keys`, `long-pauses`, `long-cuts`, `store-cuts`, `slow-store`, `throttled`, `partial-cuts`, `one-way-cuts`, `majorities`, `fast-log-lapses`, `soak` | `full-load` |

- **`contained-logs`.** Two mounts in containers wrote one range at the end of a file, and the later fsync gave `EIO` (25, 50, 64). That is the price of
  [keeping unseen appends](bugs/rwf-append-overwrites.md): `unseen-writes-at-the-end-fail`.
- **`long-stalls`.** Three of twelve mounts lapsed with no conflict after a pause of all (66, 71). Each had just moved a directory, and the steward changed. That is the price of
  [keeping what is written below a moved directory](bugs/resumed-removal-takes-a-later-file.md): `directory-move-lapses-after-steward-change`. ae38934 passes with this seed.
- **`full-load`.** The steward lost the store while another mount was cut off from all but the steward. That mount took over, with the old steward as its one supporter, and suspended
  23 healthy mounts, of which six lapsed over their locks (64, 71). With five mounts and the same two faults, ae38934 does that too: `cut-off-successor-suspends-the-rest`.

The first two cases hold at ae38934. All three failures are reported to the program, and lose nothing that was confirmed.

`lost-batches` passes at 1d336bd with seed 864008. At 2a89353 the simulator passes 4,000 seeds with a fast log from 732900000, and all but one of 20,000 from 732000000.
That one, 732008935, is `a_read_only_mount_does_not_wait_for_a_steward_that_has_lost_its_lane`, and has since been mended.
At b67f669 it passes 10,000 seeds from 815000000, and 3,000 with a fast log from 815900000.

## All 55 scenarios at 9335c3d8

A release build, seed 864008, up to eight at once on 32 shared processors, at a load average of 80 to 1,200. **51 passed and four failed.** They made 4.8 million operations, and none lost confirmed data.

| Failed | What happened | Why |
| --- | --- | --- |
| `containers` | One fsync gave `EIO`, as two mounts wrote the same range of a new file. | `unseen-writes-at-the-end-fail`. |
| `contained-logs` | Two closes did so, and then that file's next fsync on one of those mounts, which must report the loss. | The same. |
| `read-only` | 161 reads found all of a rewrite's `write`, without the truncation that followed it. | The judge's mistake. |
| `full-load` | One mount that no fault had touched was suspended and lapsed, and 307 of its calls failed. The run was stopped after 19 minutes, before its last faults. | Probably starvation, but that is not proved. |

**`read-only`.** A SIGTERM came 0.1 s into the rewrite, and committed what had been written, as 80 says. The program's `ftruncate` then succeeded, and its `close` gave `EIO`. By hand, that sequence gives the same file at 9335c3d8 and at ae38934.
The judge now allows that one state (cdbf7648): the rewrite must have failed while its own daemon was stopping after a SIGTERM, and the file must hold the whole `write` and then the rest of a version that it could have met.
The recorded history passes with that, and the scenario was not run again. The like state between a rewrite's `fallocate` and its `ftruncate` has not been seen, and is still rejected.

**`full-load`.** The mount did not give back a lease in time, as the load average peaked at 1,200 and its calls took up to 10 s. It was in the middle of an update under a lock. The record does not show what kept the lease.
Later the steward changed eleven times in five minutes with no fault, a `tarn gc` did not finish in 300 s, and one wait for a contended lock took 302 s. The volume was surveyed and the history judged afterwards: every other promise was kept, and fsck passed.

To test that explanation it was run once more, with no other scenario beside it, at a load average of about 200. In 2.3 million operations no untouched mount gave an error. **But that run failed too**, by another mistake of the judge.
One mount was cut off for 40 s and then at once paused for 40 s. Its `tarn watch` said `rescan` 1.1 s after that, as it should, but the judge allowed only 60 s from the change, and so counted 39 as missed. Every other promise was kept.
Promise 105 sets no time, and a mount that is cut off is to report nothing until it is back. So a watcher now also has its usual 15 s in which its own mount is neither paused nor cut off from its peers.
The recorded history passes with that, in the same 16,633 checks. The scenario was not run again.

## All 55 scenarios at 5a015242

A release build, seed 471906, five to eight at once on a shared machine, at a load average of 100 to 900. **54 passed and one failed.** They made 12.9 million operations, and none lost confirmed data.

- **`races` failed.** One `sendfile` on a mount that no fault had touched gave `EINTR` after 4.2 s: [`sendfile-stalls-on-a-file-that-shrinks`](bugs/sendfile-stalls-on-a-file-that-shrinks.md), which 9335c3d8 has too.
- **`full-load` was run twice.** The first run was stopped after 19 minutes, before any verdict, and its record was not judged. The second had no other scenario beside it, and passed, with 3.4 million operations in 774 s.
- `containers` and `contained-logs` passed with this seed, but their bug is still open.

`scripts/conformance.sh`, `scripts/demo.sh`, the 191 tests of xfstests and the upgrade from ae38934 also pass at this commit.

## The simulator at 5a015242

It ran 100,000 seeds from 906000000, and 20,000 with a fast log from 906500000. **Two failed**, both on progress alone, and neither lost confirmed data. Both fail in the same way at 9335c3d8.

| Seed | What happened | Why |
| --- | --- | --- |
| 906094174 | A new mount that no fault was aimed at was suspended as it was welcomed. It resumed, and no call failed. | A new bug, which is open: [a steward that is leaving suspends a newcomer](bugs/leaving-steward-suspends-a-newcomer.md). |
| 906511406, with a fast log | A write on a healthy mount gave `EIO` (64). | The [documented refusal](../docs/semantics.md#write-close-and-fsync) of a write at an old size, which the judge does not allow for. |

**906511406.** The mount had been shown a size of 116, and its program's random offset happened to be 116 too. While the write waited, other mounts appended at that size, and six earlier rewrites were committed, which moved those records.
The write would have replaced parts of four of them, and so was [refused](bugs/write-at-an-old-size-meets-a-moved-append.md). Tarn cannot tell that the offset did not come from the size.
That is the price that [`deliberate-overwrite-of-an-append-fails`](bugs/deliberate-overwrite-of-an-append-fails.md) lists, except that here the records had really moved. The judge is unchanged, so the seed still fails.

## Other checks of the later fixes

- At 3f50d1d8 the simulator passes 6,000 seeds from 720105000, and 2,000 with a fast log from 730105000. `long-stalls` now passes with seed 754291. `full-load` with that seed was first stopped after nine minutes on a busy machine, before its verdict. Left to finish, it passed, with 3.6 million operations in 834 s.
- Volumes that ae38934 and d77f543 wrote, unmounted or crashed, mount and read right at 3f50d1d8, and mixed versions refuse each other.
- The 191 generic tests of xfstests that pass at ae38934 also pass at d77f543, 8bb95c55, 3f50d1d8, 0c457dc2 and b3f5f688. Test 306 needs its remount to allow devices, on every build.
- `containers` and `contained-logs` can still fail, by `unseen-writes-at-the-end-fail`.

## Outside suites at ead46306

After the write token and the second copy, on a release build without link-time optimisation, at a load average of 100 to 300. Nothing failed.

- The 191 generic tests of xfstests pass, on a store with no latency. As before, 306's remount allows devices. 366 now skips itself on a8b8603e too, since no alignment for direct I/O is reported; it passes with that precondition removed.
- All six suites of `scripts/conformance.sh` and `scripts/test-container.sh` pass, with that build in place of the debug one. So do `scripts/demo.sh`, and `upgrade.py` and `upgrade_forks.py` from a8b8603e.
- The write-back of mapped pages changed meanwhile, so 31 of the 191 that map files or run fsx were run again at 5d7abbe2, and pass. Four of them needed a second start, since the time allowed for their batch ran out.
  Nothing else was repeated there, not even the long 074, 127, 521, 522 and 616.

## Rules that changed

Each was reviewed by somebody who had not written it.

- **13.** `fchmod` now commits a file's writes ([why](bugs/attributes-overtake-their-bytes.md)), so the file can be found as it was at that call. The rule
  forbade that state. It now allows it, and requires that commit as it does `link`'s. *As strict:* any state between commits is still a violation, and the requirement
  decided 18 checks in two runs. The reviewer gave `fsetxattr`, which now commits too, the same rule, and a third person found that as strict.
- **79.** After a daemon's death, the kernel reports a failed write-back as `EIO`. That was excused for `msync`, and then for the
  new mapping program's `read`, `fsync` and `close`. *Too wide:* it covered calls with no page left to write, and no longer does. What remains is the kernel's doing,
  but is not the errno that 79 names.
- **64.** A close whose bytes met another mount's appends was excused during a fault or an export, and always after preallocating. *Not as strict:* that hid
  `handover-fails-a-write-beside-appends`, and would have hidden a refusal with no fault at all. The excuse is gone, and the verdict says which of the three it was.

A second person found the next change as strict, though few truncations exercise it, and no self-test does.

- **13, again.** A mode that grants nothing no longer commits a file that has been emptied ([why](bugs/writers-chmod-publishes-half-a-rewrite.md)). No promise says that `fchmod` commits, and 23 forbids
  half a rewrite, so the rule was wrong. For that one case it now forbids the state that it used to require. Every other `fchmod` must still commit.
- **76 and 77 are unchanged.** After a rejoin, a process that holds a lost lock gets `EIO` for every change. The programs close their files at the first error, so the rule needed no new excuse.

## Runs with the write token and the second copy

Release builds, each run once, with nothing allowed. Up to six ran at once, at a load average of 20 to 830, but the check itself never lagged. **One run showed a file half rewritten.** No other gave a wrong answer, and no crash lost confirmed data.
The first four were judged before [the rules were tightened](#what-the-second-copy-changed-in-the-check), and `mixed` again afterwards, with the same verdict.

| Commit | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| 7a0421aa | `mixed` | 410106 | 370,752 | 67: four unlocks, a mapped file's `fsync` and a `stat` |
| | `overlaps` | 731595 | 218,534 | 67: two closes and an `fsync` |
| | `load` | 849809 | 435,619 | 7: 1,965 changes, but 242 fsyncs a second |
| | `wires` | 679250 | 156,372 | none |
| | `keepers` | 351540 | 509,375 | 64, by a mistake of the new program |
| | `flags` | 44677 | 255,868 | 67: one unlock |
| | `last-calls` | 41103 | 193,881 | none |
| | `lapses` | 564725 | 72,432 | none |
| | `fast-log` | 438879 | 255,555 | none |
| | `aimed` | 79571 | 158,638 | none |
| 3cca1c10 | `rough` | 849073 | 274,576 | none |
| | `relay`, 30 faults | 531842 | 54,497 calls | none |
| ddf287a0 | `keepers` | 450287 | 417,094 | none |
| | `races` | 494093 | 65,921 | none |
| | `overlaps` | 807951 | 208,367 | 64: one `fsync`; 67: two unlocks and a store to a mapping |
| | `wires` | 401119 | 154,202 | none |
| | `wires`, with a seed that failed before the second copy | 5 | 163,757 | 64: one close; 65: 38 calls |
| | `wires`, only its stuttering pauses, for 4 minutes | 662081 | 157,018 | none |
| 5d7abbe2 | `short` | 981507 | 161,050 | **23: five reads** |
| | `mixed` | 957302 | 381,258 | 67: two unlocks and a store to a mapping |
| | `overlaps` | 971920 | 193,015 | none |
| | `load` | 498959 | 449,194 | 7: 1,946 changes, but 212 fsyncs a second |

The scripts in `aside/` hold at ddf287a0, but for `small.py`, which asserted the old rule for descriptors after a rejoin. With a descriptor that has lost a write, it holds at 5d7abbe2.

- **23** is `rewrite-that-is-slow-to-begin-is-cut-short`. Three mounts rewrote one file at once, and no fault was at work. One's `open` took 162 ms, and its truncation was committed within 23 ms of that.
  So one read found the file empty, and others found its 17 bytes over another's 727, until the next rewrite. Random rewrites did not show it again, with warm mounts or new ones, and nor did a cold index.
  Holding the `open` up between its token and its look at the file does. 256ace25 has a fix of three lines, with which the case holds. It is not in the tree, since nothing else has been run on it.
- **67, for unlocks and mappings,** is in the known issues.
- **67, for the other calls,** is `wait-for-a-stall-lengthens-the-deadline`, which a8b8603e has too. Each wait has its own 40 s until one has run out. The closes had first waited for a paused mount, and took 42 s.
  The `stat` had waited for 9 s for the daemon's own call on a file that had grown, and was then started again with `ESTALE`, so it took 49 s.
- **64 and 65 in `wires`** are `second-unfit-steward-stays`. The steward's links began to be reset 26 s after it had relieved another, and it stood aside at exactly 30 s. Meanwhile it suspended four healthy mounts,
  and the others waited for 5.4 s. One lost a file's token, and its close failed over another mount's bytes.
- **64 in `overlaps`** is as `semantics.md` says. In an outage of 40 s two mounts wrote the same bytes with no token, and one's commit failed. The first `fsync` through a new descriptor then reported that loss again.
  The judge allows for that after a stall, but not after an outage, and has not been changed.
- **7** came both times as four runs started together. Each program waits for its `fsync`, which took 140 and 160 ms. With no faults and at most two other runs beside them, in turn, a8b8603e made 335 and 362 a second, and 3cca1c10 made 328 and 331.
- **64 in `keepers`.** The unseen program tried to link a name that another mount was replacing, and got `ENOENT` three times, each during such a rename. It now links a name that stays.

Two faults together now cost more than they did. Pausing the steward and one other mount for 5 s lapsed a mount in `mixed`, and both in `fast-log`, though one of those only read.

### What the second copy changed in the check

- **A lapse needs a burst or two faults.** A contending mount was excused any lapse if it lost its peers and the store, or met any second trouble. The judge now works out from each program's calls whether it was in a burst.
  A mount that writes only its own files gets the same excuse, if something may have listed them.
- **A returned change outlives one kill or lapse** (129). It used to bind only once it had had time to be stored.
- **`keepers`** adds bursts, `tarn rejoin` with a log that stays open, and a reader that its daemon cannot see.

The self-test has six more doctors. On its history of seed 169381, at 3cca1c10, one was missed, since its loss was now filed under 129 alone, and two found no place. With those mended, all 75 are caught.

## Runs after the split, the tagged encoding and `tarn run`

Release builds without link-time optimisation, each run once with nothing allowed, at a load average of 80 to 650. The check itself never lagged.
**No confirmed data was lost. One wrong answer was new, and is fixed.** fc05cef7 has `tarn run` but not the mirror's last changes, and 36e7aaa5 the reverse. The later commits have both.

| Commit | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| fc05cef7 | `mixed` | 217532 | 359,845 | 54: five waits; 67: one unlock |
| | `overlaps` | 663662 | 206,627 | 67 and 68: one `fsync` each |
| | `flags` | 321084 | 249,509 | 54: one wait |
| | `fast-log` | 168015 | 225,048 | none |
| | `keepers` | 959231 | 386,493 | none |
| | `wires` | 832799 | 144,713 | **43: 17 calls of `sendfile`** |
| | `rough` | 506659 | 248,788 | 65: one `open` |
| 36e7aaa5 | `short` | 424019 | 151,783 | 54 |
| | `last-calls` | 510194 | 191,549 | none |
| | `aimed` | 186579 | 135,333 | none |
| | `lapses` | 492750 | 69,848 | none |
| | `races` | 796631 | 68,219 | none |
| 94b642f1 | `wires` | 223498 | 148,456 | none |
| | `rough` | 222299 | 250,435 | none |
| | `fast-log` | 166060 | 221,992 | 67: two unlocks |
| e9f19cff | `short` | 696313 | 160,534 | none |
| | `keepers` | 805278 | 381,165 | none |
| | `overlaps` | 194203 | 212,564 | 31: six reads; 67: two closes |
| | `load` | 273110 | 379,933 | 7: 1,680 changes and 191 fsyncs a second, with no processor idle |
| | `mixed` | 784267 | 354,186 | 54: two waits |

- **43** is [`waiting-write-hides-new-size`](bugs/waiting-write-hides-new-size.md), which 58f9eee7 has too. 94b642f1 has the fix.
- **54** is `lock-outlives-daemons-killed-together`, which is open. Each wait followed a kill of every mount, and took up to 46 s, since each new steward counts afresh. 58f9eee7 fails the case, and a run of two such kills (seed 989888).
  A fix would have each newcomer report the dead of its own machine, as only the one that takes over does now.
- **67.** The unlocks are in the known issues. The other three calls succeeded after 41.5 to 41.6 s, as an outage of 40 s ended.
- **31** is `unannounced-late-commit-is-overtaken`: the `munmap` came 80 ms into a cut. All six reads came before that mount had resumed, and every later copy has the stores.
- **68** is a write without a token, as below. The steward was killed in an outage of 8 s.
- **65.** An `open` through a moving directory's `..` took 4.2 s, of which 2.3 s came before the steward was paused. That first part was not traced.

### The scenarios outside the short set

`full-load` was not run.

| Commit | Passed, with its seed | Failed |
| --- | --- | --- |
| fc05cef7 | `async-close` 784653, `crashes` 180173, `forks` 197885, `linkers` 366012, `long-cuts` 748238, `long-outage` 835135, `long-pauses` 672070, `quotas` 701837, `read-only` 671995, `read-only-keys` 271924, `rejoins` 283883 | |
| 36e7aaa5 | `batch-blackouts` 264613, `brief-cuts` 924341, `crowds` 313614, `fast-log-lapses` 167722, `lapses` 505037, `long-handovers` 796267, `long-stalls` 763230, `lost-batches` 370397, `lost-logs` 586068, `moved-names` 433240, `races` 767637, `slow-logs` 399425, `untraced` 398146, `untraced-logs` 236604, `watched` 738939, `watched-crowds` 928647 | `powerless` 580022 |
| 94b642f1 | `interruptions` 730042, `run-lapses` 338676, `run-stalls` 786371, `store-cuts` 937011 | `partial-cuts` 144616, `run-kills` 136832, `slow-store` 767137, `throttled` 484680 |
| b927807c | `majorities` 235381, `one-way-cuts` 429170 | `fast-log-changes` 598489, `soak` 641225 |

But for `run-kills`, each failure is an error on a mount that no fault had touched (64). No judge was changed.

- **`slow-store` fails by design.** The steward is killed while the store takes seconds, so that its successor needs over 6.4 s. Mounts then write without a token, and of two that overlap, one gets `EIO`.
  The seed fails so at e9f19cff too. 58f9eee7 passed with it once and failed so once, and failed so with 767138.
- **`partial-cuts`, `throttled` and `fast-log-changes` were starved.** Four scenarios shared one of the scheduler's groups, and the first two made a quarter of their usual changes. Late heartbeats had a steward stand aside every ten seconds or so.
  A mount that had been steward was then suspended for joining late, lost its tokens, and failed its contended writes. In a group of its own, `throttled` passes with the same seed and build, and at 58f9eee7, and `partial-cuts` passes at b927807c. `fast-log-changes` was not repeated.
  On two busy cores, `partial-cuts` passes with seed 144617, and stewards stood aside six times at b927807c, but twice at 58f9eee7. A successor is now excused for less long.
- **`soak`** had one such `EIO` in 597,000 checks, on a mount that was suspended though no fault had struck it. The machine was overloaded. It was not repeated.
- **`powerless`.** One `sendfile` gave `EINTR` after 0.5 s, as its file shrank. The semantics allow that, and the checker does not. A loop of 30,000 such calls showed it on neither this build nor 58f9eee7.
- **`run-kills`** was the observer's mistake, which dd3f969d mends: it let a long run end before it had seen the last lock. The seed passes at b927807c.

Two of the runs of 58f9eee7 for comparison failed in other ways. `powerless` (580022) showed an empty file amid rewrites, as `rewrite-that-is-slow-to-begin-is-cut-short` did.
`partial-cuts` (144616) showed a write without the truncation that followed it. Probably another thread's close had ended an `fcntl` lock, which still commits its process's other files (53). The checker does not allow for that.

## Runs with heirs, tables, history and dormant mounts

Release builds without link-time optimisation, each run once with nothing allowed, at a load average of 80 to 970. The promise check itself never lagged. `load`, `relay` and `aside/` were not run.
**No confirmed data was lost, and no wrong answer was new.** Six mistakes of the checks themselves are mended.

f9199b2f already has dormant mounts. a0464afb adds [selective ones](fan-out.md), the weighing after a crash and the speed work on runs. 261c08ba adds fixes to heirs and tables, dc115897 one to bursts, and 1b834b3e three to dormancy.
These loads may be too light to make a mount selective, so the *selective* build had `DELIVERIES_MAX` at 20, and not 20,000.

| Commit | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| f9199b2f | `fast-log` | 774385 | 218,416 | 67: one unlock |
| | `overlaps` | 252325 | 220,734 | none |
| | `mixed` | 574552 | 364,895 | 67: one unlock |
| | `keepers` | 303913 | 353,738 | none |
| | `flags` | 532282 | 244,535 | 67: one unlock |
| | `rough` | 488801 | 257,641 | none |
| | `wires` | 538857 | 167,180 | none |
| | `last-calls` | 736861 | 197,623 | none |
| a0464afb, selective | `races` | 127386 | 85,054 | none |
| | `aimed` | 313823 | 152,604 | none |
| 261c08ba | `overlaps` | 337577 | 187,473 | none |
| | `fast-log` | 995924 | 239,317 | 67: three unlocks |
| | `flags` | 896744 | 250,714 | 13, by the judge's mistake; 67: one `msync` |
| | `mixed` | 696173 | 367,147 | 67: three unlocks |
| dc115897 | `keepers` | 550151 | 466,659 | none |
| | `last-calls` | 519474 | 196,840 | none |
| | `rough` | 701112 | 273,442 | none |
| | `wires` | 305761 | 162,581 | none |
| 1b834b3e | `lapses` | 221359 | 71,047 | none |
| | `aimed` | 886481 | 146,857 | none |
| | `races` | 954553 | 89,343 | none |
| | `short` | 609315 | 156,751 | none |

- **67.** Each call waited in an outage or a cut of 50 s. Both kinds are in the known issues.
- **13.** SIGTERM committed a file, as 80 says. Its program then punched a hole, which a stopping daemon accepts though it refuses writes, read the file through a mapping, and got `EIO` from its close.
  The judge allowed only the states after the last two steps. It now also allows the one before such a `fallocate`, and the kept history then breaks only 67.

### The checker's scenarios

| Commit | Passed, with its seed | Failed |
| --- | --- | --- |
| f9199b2f | `capped` 592723, `crashes` 568095, `deaths` 644047, `fast-log-changes` 759544, `fast-log-lapses` 987746, `long-pauses` 591698, `lost-logs` 328751, `lulls` 155453, `replaced-runs` 953392, `replaced-tables` 546970, `run-kills` 812568, `upgraded-batches` 504352, `upgraded-races` 390489, `varied-tables` 532169, `watched-crowds` 404846 | `history` 713921, `races` 255941, `troubled-replacements` 108975, `upgraded-runs` 728404 |
| a0464afb, selective | `crowds` 292180, `deaths` 831320, `history` 720964, `moved-names` 515825, `upgraded-runs` 920513, `varied-tables` 764907, `watched` 434720 | |
| 261c08ba | `deaths` 987586, `lulls` 539905, `replaced-tables` 189122, `troubled-replacements` 494977 | |
| dc115897 | `capped` 719617, `forks` 710219, `read-only-keys` 574018, `replaced-runs` 636214, `run-stalls` 418174, `upgraded-runs` 517973 | `upgraded-races` 931163 |
| 1b834b3e | `async-close` 634114, `interruptions` 375718, `lulls` 848717, `upgraded-batches` 396018 | |

Two failures are the kernel's, which `semantics.md` describes and the judge rejects. No rule was changed for them.

- **`races`.** Two calls of `sendfile` gave `EINTR` on the file that keeps being shrunk.
- **`upgraded-races`** is `sendfile-zeros-in-last-page`: 960 zeros, from a growing log's old end to the end of that page. No daemon was replaced within 2 s of it.

The other three were the checker's own mistakes.

- **`history`.** A point's 1,185 orphans became none, with the same files, bytes and directories. A compaction makes no new point, so the latest gets the compacted index. The count may now fall, but not rise.
- **`troubled-replacements`.** Two mounts hung as they were killed. To kill a daemon that has `--restart`, the rig kills its sentinel too, which is the exception of 79. No stack was taken, so the cause is inferred from that. The rig now aborts the connection after such a kill, and after no other.
- **`upgraded-runs`.** `tarn watch` did not name a file that was closed 53 ms before its daemon handed over. It says `rescan` then, which the observer ignored. That now lists the directory.

### Four more failures

- **Half a rewrite, in `varied-tables` with seed 2, at 0c2f705b.** Three reads found a `write` without the `ftruncate` that followed it, while that rewrite was under way and had no rival. Another thread of its process was in an update that closes a file with an `fcntl` lock, and such a close commits the process's other files (53).
  Tarn could spare other threads' writes, but then a program with a pool of threads would hand over nothing. A disk shows the same state, and 23 covers only `O_TRUNC`. So the judge was wrong.
  It now allows this for a rewrite without `O_TRUNC` that overlaps such an update by its own process. `replacements` once gave the same verdict, but its history was not kept.
- **`EIO` on an untouched mount, in an earlier `troubled-replacements` with three mounts.** The steward could not send to its peers, its successor was killed, and it took over again. So the only other mount was in effect cut off, was suspended, and lost a contended write. The judge does not excuse that, and has not been changed.
- **The simulator's seed 932000231** failed on a `stat` that had begun before the change, which 2 does not cover. 5c8d7ed1 has since mended the judge for just that. The failing build was not kept. The seed passes at dc115897.
- **Its seed 425165204, with `--contested`.** A read-only mount rightly waited while both writers were paused. They were paused twice during one call, and the judge excused only the first wait. It now excuses each, and those 500 seeds pass.

That was the only failure in 6,000 fresh seeds at dc115897, with 13 million calls: 3,000 from 827509000, 1,500 with `--sleepy` from 824553000, 1,000 with `--fast-log` from 329121000, and 500 with `--contested` from 425165000.
At a0464afb, 300 from 658783000 passed, and 300 with `--sleepy` from 780852000.

Three deliberate bugs no longer fitted the code, which `scripts/lint.sh` now checks. `run-unix` is caught again, with 18 leaks. The simulator's two were tried in one build, in which both of their tests fail.

**The promise check's self-test does not pass** with seed 223556, at dc115897. It catches 72 of its 75 doctored histories, and two found no place. The last, of a moved directory's `..`, is caught under 2 and not 11, since that move had been synced.
The history itself broke 64 once: SQLite's `fsync` failed on a mount that had lapsed 17 s earlier, and rejoined. It was that mount's first transaction on that database since the one that the lapse had failed, and the next succeeded. So it fits 78, which the judge does not allow for here.

## The checks as they stood at d99948a6

Each check was run by somebody who wrote none of the code, on one busy machine with Linux 7.3. None lost confirmed data.

| Check | What ran | Result |
| --- | --- | --- |
| [The promise check](#runs-with-heirs-tables-history-and-dormant-mounts) | 12 profiles, which is all but `load`, once each with a fresh seed, at 261c08ba, dc115897 or 1b834b3e. | **Three failed:** six unlocks and an `msync` outwaited their 40 s without a store, which is a known issue. One of them also met a mistake of the judge. The self-test scored 72 of 75, and its own run had one unexcused `EIO` after a rejoin. |
| [The history checker](#the-checkers-scenarios) | 41 runs of 27 scenarios, from f9199b2f on, and 15 of them at those three commits. Most older scenarios outside the short set last ran [at b927807c or before](#the-scenarios-outside-the-short-set), when seven of 40 failed. | 36 passed. **Five failed:** `sendfile` gave `EINTR` in one and zeros from a last page in another, and three were the checker's own mistakes. |
| [The simulator](#four-more-failures) | 6,000 fresh seeds, at dc115897: 13 million calls. | **One failed**, by a mistake of its judge. |
| [Outside suites](outside-suites.md) | All six, and 191 generic tests of xfstests, at 4d50c3d3 or e98e1a1a. | All passed. |
| Upgrades | Volumes that a8b8603e wrote, paused and crashed, with forks and a fast log. | They read and write right. |

The runs on separate machines and on other stores are [of earlier commits](checks-at-a8b8603e.md).

## Every profile and scenario just before 7bab061e

Release builds without link-time optimisation, fresh seeds, and nothing allowed. Ten to fourteen runs shared 32 cores with builds and other suites, at a load average of 350 to 1,300.
**No confirmed data was lost, and no read gave a wrong answer of a new kind.** Three failures are not traced to a cause. No rule of a judge was loosened. `relay` and `aside/` were not run.

None ran on 7bab061e itself. The *last* build has the same Rust but for `crates/csi`. 9ff77f6a and 31d30a52 lack `fuseblk` mounts, `tarn copy` and the last three fixes to heirs, and there was time to repeat only some of their runs.

| Build | Profile | Seed | Operations | Broken at the root |
| --- | --- | --- | ---: | --- |
| 9ff77f6a | `load` | 628081 | 430,906 | none |
| 31d30a52 | `aimed` | 828784 | 150,933 | none |
| 31d30a52 | `fast-log` | 588194 | 231,877 | 67 |
| 31d30a52 | `flags` | 582228 | 244,795 | 67 |
| 31d30a52 | `keepers` | 300456 | 425,252 | none |
| 31d30a52 | `lapses` | 727465 | 68,227 | none |
| 31d30a52 | `last-calls` | 927380 | 190,135 | none |
| 31d30a52 | `mixed` | 847583 | 358,032 | none |
| 31d30a52 | `overlaps` | 169667 | 185,398 | none |
| 31d30a52 | `rough` | 160780 | 247,923 | none |
| 31d30a52 | `short` | 538235 | 162,670 | none |
| 31d30a52 | `wires` | 927461 | 156,891 | 43 |
| last | `aimed` | 757708 | 147,160 | none |
| last | `lapses` | 522583 | 64,926 | none |
| last | `last-calls` | 116125 | 221,454 | none |
| last | `load` | 520434 | 440,286 | 7 65 |
| last | `races` | 650627 | 91,542 | none |
| last | `short` | 789288 | 170,056 | none |
| last | `wires` | 173475 | 162,815 | none |

- **67.** Unlocks waited out an outage or a cut of 50 s, which is `unlock-outwaits-deadline`.
- **43** is `old-end-on-a-cut-off-mount`. Five calls of `sendfile` found a file's old end, on a steward whose connections had been reset for 7 s.
- **7.** `load` made 2,020 changes a second, but only 258 of its 300 fsyncs, while no processor was idle.
- **65.** In that run two listings of a shared directory took 4.1 and 5.8 s, beside a cut of 8 s. Both ended before the cut did. Starvation is likely, but not proved.

| Build | Scenarios that passed, with their seeds | Failed |
| --- | --- | --- |
| 9ff77f6a |  | `full-load` 147266 |
| 31d30a52 | `async-close` 791559, `crashes` 660036, `crowds` 956444, `deaths` 605351, `forks` 120352, `kills` 927120, `lapses` 258088, `long-cuts` 964215, `long-outage` 980923, `long-pauses` 745320, `long-stalls` 173962, `lulls` 316284, `rejoins` 598509, `replaced-runs` 744527, `replacements` 308977, `runs` 769036, `soak` 575206, `troubled-replacements` 270664, `untraced` 409055, `upgrades` 374959 | `powerless` 935850 |
| last | `batch-blackouts` 746500, `batches` 102790, `blackouts` 461411, `brief-cuts` 742963, `calm` 520829, `capped` 478159, `crowds` 151204, `cuts` 549827, `damage` 608845, `deaths` 298196, `fast-log-changes` 805332, `fast-log-lapses` 843904, `fast-log` 495320, `flags` 735784, `handovers` 513562, `history` 818217, `imports` 977475, `interruptions` 829134, `kills` 935052, `linkers` 206586, `logs` 259504, `long-handovers` 382045, `long-outage` 709423, `lost-batches` 519971, `lost-logs` 376317, `lulls` 937517, `majorities` 973014, `moved-names` 414251, `one-way-cuts` 754718, `partial-cuts` 174771, `pauses` 858950, `powerless` 531205, `quotas` 390607, `read-only-keys` 838455, `read-only` 636996, `readers` 424668, `replaced-runs` 270398, `replaced-tables` 729278, `replacements` 600920, `replica` 255631, `run-kills` 817568, `run-lapses` 245573, `run-stalls` 401799, `runs` 491925, `slow-logs` 322766, `slow-store` 534003, `stalls` 155789, `store-cuts` 143248, `store` 606784, `tables` 527403, `throttled` 353589, `troubled-replacements` 644523, `untraced-logs` 384055, `untraced` 974156, `upgraded-batches` 930190, `upgraded-races` 284814, `upgrades` 340410, `varied-tables` 606801, `variety` 916065, `watched-crowds` 154987, `watched` 313267, `zombie` 865088 | `forks` 544436, `full-load` 534725, `races` 391763, `upgraded-runs` 239152 |

- **`races` and `powerless`.** One `sendfile` in each gave `EINTR`, on the file that keeps being shrunk. The semantics allow that, and the judge does not.
- **`upgraded-runs`.** An inotify watcher on another mount did not hear the name of a run's last file within 10 s. The last upgrade was of a third mount, the steward, over 2 s earlier, so the known issue about replaced daemons does not explain it. **Not traced:** it may be a lost event.
- **`forks`.** After the last reading, and a `tarn gc` that succeeded, `tarn destroy` refused the volume as mounted, about 10 s after its mounts had been killed. So its forks were not read in full. **Not traced.**
- **The first `full-load` was stopped**, so it had no last reading and no `fsck`. It made 294,000 operations in 20 minutes, where one alone on this machine has made 3.4 million in 13.
  Its record breaks no promise about data, but 22 calls failed on mounts that no fault had touched, and one `tarn gc` took over 300 s. It had over 120 stewards, and 60 times one stood aside because its own mount was stuck.
  New ones suspended mounts that joined late. So **on a starved volume, standing aside probably adds to the trouble**, as it did for `throttled` and `partial-cuts` [before](#the-scenarios-outside-the-short-set). That is not mended.
- **The second `full-load`** made 1.2 million operations in 1,110 s, kept every promise about data, and passed `fsck`. But 255 calls failed on mounts that no fault had touched. One was a write that waited for 44 s.
  The other seven that the verdict prints ended in one second, in which one of their daemons unmounted in good order, though no fault is recorded then. **Not traced.**

### The self-test, and `syncfs`

The self-test's misses were its doctors', and not the judge's. With seed 725410 it still caught only 73 of 75.

- A stale `..` breaks 2 if the move was synced, and otherwise 11. The doctor took either and expected 11. There is now one for each.
- The doctor of 129 needs a lone kill of a mount that renames and never syncs. Only one life was such, and the kill of every mount could end it. There are now two.
- The doctor of a short synchronous write needed one in six calm seconds, which a new history of seed 223556 lacked. It now takes any that has no excuse.

With the first two changes, it catches **77 of 77** with seed 157027. The third was then tried on both those histories, and is caught in each. Which two doctors had no place in the earlier run was not recorded.

A new scene judges `syncfs` (133). It holds through a kill, a pause and a cut in the last build. At 31d30a52, whose `syncfs` saved nothing, it finds all four files lost (seed 533071).

## `lapses` at cc36330a

Seed 830109 ran once, with 7 mounts and 140,145 calls. It broke promise 65 once, and nothing else: an `fchmod` waited 5.9 s beside a mount that was cut off for 5 s.
That is most likely [the wait for its unsaved writes](register-of-unsaved-writes.md), but it was not traced. The judge does not excuse it.
