# The last seeds and scenarios of 0.2.0

The simulator, the two models and the checker's longer scenarios ran within 95 minutes, beside builds and other suites. **The machine was overloaded**, at a load average of 100 to 880.
They found one hang, which is fixed, and two rare wrong answers, which are not. Nothing that had been confirmed was lost.

## The simulator

| Code | Plain seeds | With a fast log | Failed |
| --- | --- | --- | --- |
| 9bae2432 | 32,000 from 111000000 | 8,000 from 112000000 | 3 of 40,000 |
| 9bb26c21 with the fix of e05bd856 | 90,000 from 113000000 | 22,500 from 114000000 | 6 of 112,500 |

Those that begin with 112 or 114 need `--fast-log`. The verdicts are from their logs and the code. Only the first has a test, and any change to the random choices moves the others.

| Seeds | Verdict |
| --- | --- |
| 112004104 | After a long outage of the fast log, [the only writer never served again](bugs/long-log-outage-beside-a-read-only-mount-never-ends.md). Real mounts did the same. **Fixed.** |
| 113058614 | **A wrong answer, open.** After a partition of 32 s, every writer was suspended at once, and the steward dropped their offers. A mount with read-only keys then listed a directory without a file whose create had returned. Nothing had synced that create, and its mount brought it back 0.15 s later. 91046657 was of this kind in [the check before](last-checks.md#the-simulator). |
| 111005364, 114006734 | **A needless lapse, open.** The simulator had a living steward pass for dead in the newcomer's own boot and network namespace, as a clone of its machine would. The newcomer dropped it at once, which is the price of a quick mount after a crash. |
| 114006674, 114017874 | **A wait, open.** A steward left while the only other writer's store was crawling, or that writer was stuck. The leaver took the office back, once or twice. The first unmount took 17 s, and both succeeded. |
| 114004935, 113047334 | The judge is stricter than the code's rule. A mount rejoined by itself after losing a commit that no program had called for, and no close had confirmed. In the second, the close gave `EIO`. In the first, the program did not wait for one. |
| 111001311 | The judge is too strict. A write began before its mount's pause and returned after it, and another mount rewrote the file in between. The write was refused and logged as lost. The judge dates it after the rewrite, and so expects a `chmod` to fail. |

The simulator's judges were not changed. The two seeds that broke an answer in the check before, 93025321 and 93040597, pass at 9bae2432. That may only be because their random choices have moved.

**`waiters_for_one_key_are_served_in_turn` breaks its bound on 6 of its first 120 seeds**, and CI runs six that hold. A trace of each request for a lease, in three of those seeds, showed where the time goes.
A `chmod` or an `fsync` asks once for the write token, and waits 7 to 12 s for it, where a round of the queue for the attributes takes 3.2 s. We infer that the appenders ahead of it each need such a round to commit before they give the token up.
So one queue is inside the other, and no request is repeated. The longest call took 14.8 s. We saw no small cure, and changed neither the code nor the test.

## The mirror

At 9bae2432, the 15 tests ran with seeds 0 to 199,999. Those of a plain mount pass. **Three of a cached mount fail, on 100 seeds in all**, so `scripts/test-long.sh mirror` fails. CI's 2,000 seeds pass. We traced three of the failures, and the rest below only look alike.

    TARN_SEEDS=5936..5937 cargo test -p tarn-mirror --test seeds nothing_stale_after_another

| Seeds | Verdict |
| --- | --- |
| 5734, 5936, and by their last events 6079, 7882, 8667, 18062, 30322 and 32803 | **A wrong answer, open.** A rename's source has a lasting name, which turns false once the kernel has looked at it: another mount replaces it, or a call fails and takes effect. The daemon moves the true file, and the kernel moves its false name, life and all. A call that had already passed the directory then finds the old file at the new name. Later calls wait until that is withdrawn. `Mirror::may_move` turns such a rename back only for names that are not lasting, and should for these too. It has not been seen on a real mount. |
| 14023, and probably 8426, 25032, 28280 and 34268 | A call never returns, since every reply waits for the receipt of a late one whose inode has been evicted. The model runs another mount's change in a local thread, which so seems to wait for its own receipt. We infer that this is the model's fault, and have not shown it. |

## The model

Two of the ten large scenarios were searched, and neither has a counterexample: `every-fault` (93,679,895 states) and `slow-links` (31,962,738). The third was stopped to leave the processors to the seeds, and **eight were not searched**.

## The checker

Each of the 53 scenarios outside the short set ran once, with a fresh seed, on the release build of 9bae2432. Three to five at a time shared six cores. 49 passed:

`async-close` 456837, `batch-blackouts` 713976, `brief-cuts` 724460, `capped` 104030, `crashes` 549376, `crowds` 512699, `deaths` 761137, `drafts` 601011, `fast-log-changes` 199348, `fast-log-lapses` 273223, `forks` 743199, `interruptions` 702755, `lapses` 983218, `linkers` 183527, `long-cuts` 751398, `long-outage` 534596, `long-pauses` 570500, `long-stalls` 212850, `lost-batches` 178118, `lost-logs` 304999, `lulls` 217326, `moved-names` 898616, `one-way-cuts` 208528, `partial-cuts` 234575, `powerless` 383681, `quotas` 300460, `races` 360153, `read-only-keys` 560934, `read-only` 843566, `rejoins` 857847, `replaced-runs` 954714, `replaced-tables` 430999, `run-kills` 243532, `run-lapses` 652357, `run-stalls` 323440, `slow-logs` 348158, `slow-store` 412489, `soak` 889610, `store-cuts` 544390, `throttled` 874170, `troubled-replacements` 909540, `untraced-logs` 381773, `untraced` 666554, `upgraded-batches` 186965, `upgraded-races` 764876, `upgraded-runs` 418135, `varied-tables` 109463, `watched-crowds` 666542, `watched` 809422.

With `--cached`, eight of nine passed: `crowds` 496283, `cuts` 166969, `drafts` 753413, `logs` 444034, `moved-names` 301582, `races` 255660, `readers` 329462 and `variety` 164502. On encrypted volumes, `forks` 488943 and `kills` 731422 passed.

| Did not pass | Verdict |
| --- | --- |
| `replica` 957844 | `tarn destroy` refused a volume whose mounts had just been killed, as it must, since they may only have stalled. The checker now waits for the documented minute. Seed 750096 then passed, without needing that wait. |
| `majorities` 723242 | The judge took an `fsync` for a zombie's that had returned 1.2 ms after SIGSTOP was sent, before the daemon had stopped. It now leaves out calls that return in a pause's first 2 s, and finds no violation in that history. |
| `lost-logs` 575112, cached | A `sendfile` with no `fstat` sent old bytes, 0.2 s after another mount's `fsync`. Its mount had taken 2.9 s to answer the steward, at a load average of 800, when most mounts ended under 60 calls a second. The contract allows that of a starved mount, and the judge does not. |
| `long-handovers` 215364 | Our own limit of ten minutes ended it just after its last `fsck`. Its history has no violation. |
| `full-load` 210668 | Our own limit of 15 minutes ended it before its survey and `fsck`. Its 846,687 calls have no violation. |

[A second reader](changed-tests.md) has checked both changes to the checker.
