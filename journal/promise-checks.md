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
