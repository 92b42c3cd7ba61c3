# What does a round cost if the worker that is lost was the steward?

**The problem.** `tarn-bench resume --fault freeze` stops one worker's daemon for good, and gives its step to a new worker. Most such rounds took 2 s more than a calm one, which is the read lease. But on one crowded machine, 9 of 26 also spent 6 to 10 s in `git commit`, which otherwise took under 1 s. The logs had nine changes of steward.

**The cause.** A silent mount may have returned changes of [a burst](second-copy.md) that have no second copy. It can bring those back if nobody has had their keys, so for 30 s grants are kept to the one key that is needed, within that mount's exclusive leases.
A new steward does not know which leases its predecessor's mount had, and took it to have had all. So each of git's 10,000 `lstat`s, and each of `tar`'s new files, became a round trip to the steward.

## The options

| Option | Verdict |
| --- | --- |
| Let grants grow after a run of misses, or spare the mount for less time | Not built. Either is a guess, and a wrong one lapses a mount that has only stalled. |
| Leave out the leases that the survivors bring | Not built. It is a fact, but a reader gives up its idle leases at any writer's recall, so it seemed to cover little. |
| Grant widely, and have each holder say later which keys it has used | Not built. Every read would have to be recorded, and a holder that dies cannot say. |
| The steward tells the others of each exclusive grant to its own mount, and waits | Not built. It would cost that mount a round trip and a broadcast for every lease. |
| **The steward's mount tells its deputy where its bursts go** | Built in c07e3abc, and [removed](#why-it-was-removed) by 5bb2bb26. |

In that trial, a burst's change on the steward's mount runs ahead of the deputy only within a *scope* that the deputy has acknowledged. Any other waits for its copy as usual, and that message carries the wider scope: the whole exclusive lease around the key.
The deputy brings the scope to the next steward, which keeps grants narrow only there. It believes that only if it has heard from every other listed mount, and none is of an earlier release. Otherwise it does as before.

Every grant is still noted, so no answer rests on the scope, and the model, which does not limit how grants grow, is unchanged. `a_silent_stewards_burst_keeps_grants_narrow_only_where_it_went` counted a reader's requests, and had the lost rename come back.

**The cost** is one wait for the deputy for each new exclusive lease that a burst on the steward's mount enters. It was not timed by itself.

## Figures

Five workers on five machines of 4 cores, in runs, with the same strikes. Each row had its own five machines, which differed, and all shared one store. The last had no link-time optimisation. Every answer was right.

    tarn-bench resume --cold-only --mounts 5 --target run --resumes 14 --seed 5 --fault freeze --hosts 5 ...

| Seconds | Rounds | Median | The three worst |
| --- | --- | --- | --- |
| 382928d9, calm | 14 | 7.6 | 8.8, 8.8, 8.1 |
| One worker killed | 14 | 7.1 | 8.6, 8.2, 7.6 |
| One paused for 3 s | 14 | 9.2 | 9.7, 9.6, 9.6 |
| One frozen for good | 13, in the time given | 11.7 | **33.4**, 14.5, 14.5 |
| The same, with scopes | 14 | 9.6 | **16.0**, 12.2, 10.3 |

**What is left.** The two worst rounds with scopes are those in which the editor froze in `tar`. Its own leases are then rightly kept narrow, and its successor removes and makes again the very files that it had made, at a round trip for each key. That is read from the phases, and was not traced.

## Why it was removed

The simulator's tests and 2,000 fresh seeds passed. But an independent test lapsed the steward's mount by one cut, in 6 runs of 6, and in none of 6 without the scope. Between 12 and 111 changes that had returned were lost.

One program there made links in a burst, while another changed a mode every 5 or 50 ms. That change waited for its copy, and so was outside the scope, while the burst's later changes went on returning. To bring those back, the mount must bring back the earlier batch too. But another mount's `stat` of a neighbouring file had been granted its keys.

The old fault costs only time, so it is back, as a known issue. **To try next:** let nothing run ahead while any earlier batch that the deputy has not kept lies outside the scope. Batches that are taken back or carried need the same care. The simulator needs a test with a slow caller beside a burst. `tar` and `rm -rf` on the steward's mount were also slower with the scope, though only the other build had link-time optimisation.

## Wrong guesses

- The first test found the grants as narrow as ever. Its files had only just been made, and their maker gives up what it has lately used one key at a time.
- One more message changed the timing of fixed seeds, and three tests failed. We then sent a scope only along with copies, which left a steward that had changed nothing with none: the very case of the 33 s. Two tests still failed, so that was undone. One failure was a wait in a directory's `fsync` that another change had just brought in. [Two were the simulator's](changed-tests.md).
