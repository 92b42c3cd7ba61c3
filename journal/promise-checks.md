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

| Root | Reproducer |
| --- | --- |
| 42 and 46, up to ec17307 | `fallocate-hides-new-size`, since fixed. |
| 43, and 42 at d10ad40 | `stale-pages-after-stall`. In that 42, a flaky store kept a mount suspended for 4 s after its cut. |
| 48 | `own-unlinked-file-gives-estale`, found here. ae38934 has it too. |
| 64 | `handover-fails-a-write-beside-appends`, found here. Before appends were protected, that close succeeded and destroyed them. |
| 67 | `calls-wait-beyond-40-s`; for unlocks, the loop behind `locked-close-outwaits-deadline`. |
| 68 | `cold-read-gives-up-after-30-s`, found here. ae38934 has it too. |
| 71 | `steward-change-lapses-without-conflict`. |
| 75 | `close-eio-after-only-reading`. |

The judge excuses that 64 while a fault is under way, since the documents allow it and the alternative was lost data. It showed when a guest that was the steward unmounted.

## Rules that changed

- **13.** `fchmod` now commits a file's writes ([why](bugs/attributes-overtake-their-bytes.md)), so the file can be found as it was at that call. The rule
  forbade that state. It now allows it, and requires that commit as it does `link`'s. Every such violation was at an `fchmod`.
- **79.** After a daemon's death, the kernel reports a failed write-back as `EIO`. That was excused for `msync`, and now is for the
  new mapping program's `read`, `fsync` and `close`.
