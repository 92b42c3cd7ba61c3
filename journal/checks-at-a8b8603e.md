# The checks, as they stood at a8b8603e

This was the summary in the manual before the write token and the second copy.

A hunt after ee79a62 reproduced 112 failures that the checks of that time had missed, 40 of which lost data. All but two of those are fixed. With what further hunts and attacks on the fixes have found, there are now 770
[reproducers](../tests/reproducers), which run with every test. **137 of them are still open**, and [the known issues](../docs/known-issues.md) list them. Every hunt so far has found more, so expect that there are others.

## Since the fixes

These results are of **5a015242**. Only tests and documents have changed since. They are from one busy machine with Linux 7.3, and no run lost confirmed data.

| Check | What ran | Result |
| --- | --- | --- |
| [The promise check](promise-checks.md#runs-at-5a015242), by somebody who wrote none of the fixes | All 12 profiles, with fresh seeds: 2.9 million operations, which exercised 87 of the 122 promises. Scripts tried 28 more. | **Two promises are broken.** In outages, unlocks and one `symlink` waited for over 40 s. A steward with a faulty network held the others up for as much as 8 s. |
| [The history checker](promise-checks.md#all-55-scenarios-at-5a015242) | All 55 scenarios, with seed 471906: 12.9 million operations. | 54 passed. **`races` failed**, since one `sendfile` on a healthy mount gave `EINTR` after 4 s. `containers` and `untraced-logs` fail with some other seeds. |
| [The simulator](promise-checks.md#the-simulator-at-5a015242) | 100,000 fresh seeds, and 20,000 with a fast log: 257 million calls. | **Two failed:** a needless suspension, and a write that was refused with `EIO`. |
| [Outside suites](../tests/README.md#outside-suites-and-real-programs) | All six, and the 191 generic tests of xfstests that passed before the fixes. | All passed. |
| [An upgrade](../tests/reproducers/upgrade.py) | Volumes that ae38934 wrote, unmounted and crashed. | They read and write right, and each build refuses to mount beside the other. |

Each of those failures is among the known issues. The runs on separate machines, on other stores and of `scripts/test-long.sh` have not been repeated.

## Before the fixes

Somebody who wrote none of the code checked Tarn against these documents, with release builds on Linux 7.3. The last change to Tarn's own code was then
**ee79a62**, a fix to the FUSE adapter. The builds before it are 6bd967a, which fixed the handover of the steward's office, fe1b272, and 0858e43, from before the steward's code was rearranged.

- **At ee79a62, 38 of the 40 scenarios that were run passed, and `flags` failed** (seed 847321). They made 5,073,250 operations, with 901,717 changes and 368,662 fsyncs, on 636 mounts.
  In `flags`, one `execve` failed with `ENOEXEC` on a mount that lapsed during the call, which the judge counts against promises 2 and 3. It was probably an allowed `EIO`, but that is not proved.
  A test by hand also found that a `fallocate` can leave `sendfile` with an old size, as it can at 6bd967a. Both have since been fixed ([the first](bugs/exec-enoexec-on-lapse.md), [the second](bugs/fallocate-hides-new-size.md)).
- **Not repeated at ee79a62** were [16 scenarios](independent-checks.md#at-ee79a62), among them `full-load` and `soak`, the runs on separate machines, and the simulator, which does not include the adapter.
- **At 6bd967a, 41 of the 42 scenarios that were run passed, and `watched-crowds` failed** (seed 285880). In it, one `sendfile` sent zeros for the last page of a
  file that had just grown. [ee79a62 fixes that](telling-the-kernel.md#a-size-that-comes-with-a-setattr), and passes the scenario with both seeds.
  An extra run of `brief-cuts` with only two mounts failed, for [errors that are allowed but that the judge does not excuse](independent-checks.md#tried-by-hand).
- **At fe1b272, all 55 scenarios passed** (seed 541102). There was no time to repeat 13 of them at 6bd967a, `soak` among them.
- **On [separate machines](last-check-on-machines.md), with partitions and losses of power, no check failed** once the judge was given the clocks' measured offsets. The runs had 6 machines at 6bd967a, 9 at fe1b272 and 27 at 0858e43.
- **In the simulator at 6bd967a, 100,000 fresh seeds passed** (from 629554000), with 217 million calls. Of 20,000 with a fast log (from 630054000), seed 630056688
  failed through [a mistake of the judge](changed-tests.md#in-the-last-check). With that mended, another 20,000 passed. The fix's author ran these seeds.
- **All six outside suites passed at ee79a62**, and at 6bd967a.

| | 6bd967a, 42 scenarios | 6bd967a, 6 machines | fe1b272, all 55 scenarios | 0858e43, 27 machines |
| --- | ---: | ---: | ---: | ---: |
| Operations | 10,998,939 | 674,449 | 18,169,191 | 2,625,251 |
| Changes among them | 3,424,386 | 180,178 | 5,306,883 | 1,513,313 |
| fsyncs among them | 756,465 | 34,818 | 1,454,160 | 200,013 |
| Calls that failed, each with [an excuse](../tools/checker/README.md#what-is-checked) | 85,766 | 9,269 | 157,745 | 14,205 |
| Mounts, counting each remount | 845 | 25 | 1,119 | 115 |
| **Checks** | | | | |
| 1. Confirmed data survives crashes | 2,991,004 | 182,634 | 4,230,437 | 800,587 |
| 2. Confirmed changes are seen; renames are atomic | 23,160,998 | 1,543,451 | 45,494,139 | 5,364,392 |
| 3. No missing, foreign or torn bytes | 5,811,731, **of which 1 failed** | 389,099 | 9,230,713 | 697,276 |
| 4. A lapsed writer gets no false success | 236,223 | 225,280 | 1,565,022 | 57,805 |
| 5. No divergence without the store | 666,152 | 212,554 | 1,836,869 | 574,381 |
| Locks, `O_EXCL` and renames have one winner | 723,362 | 41,111 | 1,048,684 | 339,418 |
| Appends lose and overlap nothing | 993,936 | 27,803 | 1,271,298 | 41,511 |
| Listings and directory mtimes are fresh | 16,459,264 | 1,136,534 | 34,451,498 | 4,015,497 |
| Moves of directories make no loop and lose nothing | 75,648 | 7,230 | 100,558 | 8,176 |
| Link counts are right | 31,537 | 3,403 | 41,885 | 3,737 |
| A new mode or owner holds on every mount | 509,076 | 26,803 | 653,659 | 24,726 |
| With `--rejoin`, a lapsed mount writes again | not tried | not tried | 6 | not tried |
| `tarn batch` succeeds only once its work is durable | 14,546 | not tried | 22,633 | not tried |
| An import is whole or absent | 8 | not tried | 8 | not tried |
| A fork has all that was confirmed, and stays whole | 8,591 | not tried | 9,901 | not tried |
| A quota counts exactly what survived | 2 | not tried | 2 | not tried |
| `tarn watch` reports every confirmed create | 23,767 | 458 | 27,967 | 4,361 |
| No errors on other mounts, `ESTALE` included; nothing hangs | 8,319,645 | 528,056 | 15,391,023 | 2,356,323 |
| fsck passes | 84 | 2 | 110 | 4 |
| Damage gives errors, and is named | 2,706 | not tried | 1,150 | not tried |

A listing counts as one check for each name that it could have shown. A clean run shows only that a fault is rare.
[The journal](independent-checks.md) has the details of this check, such as the longest waits and the runs that were not part of the set, and the earlier checks.
