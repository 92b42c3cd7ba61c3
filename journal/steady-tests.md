# How does CI come to fail only for a bug?

**The problem.** CI refused three of four submissions, each for one test that fails now and then, and each after a pass on the same commit. The last read `/proc` of a child that another thread had reaped.

**The decision.** The rig has one way to do each thing that cases had been doing by hand, and the runner repeats cases as crowded as they are in CI. No limit was widened, and nothing is retried.

| Kind | Now |
| --- | --- |
| A read of `/proc` after its process has gone | `processes.py` gives nothing for it. Its waits for a kernel's function fail at once if the caller has ended. |
| A sleep for an heir | `rig.restart` waits until the pid file names another daemon. Many older cases still have a loop or a sleep of their own. |
| A pause that gave up after 0.2 s | It waits until every thread is stopped, or is in the kernel. |
| A thread's exception, which was only printed | It breaks the case. So does one in a proxy's hook. |
| Rust tests that shared their ports | Each has a network namespace, in nextest's profile `ci`. |
| The checker's `drafts`, which its README claimed for CI | It is in the short set. |

## What the stricter runner found

Six of about 1,300 cases broke. In each, a thread that only sets the scene got the error that the case's own fault must give it. None was a bug of the product.
Such an error often comes just as the case ends, so it would have broken some cases only now and then. We therefore listed every thread in a case with a fault, and ran the later cases with a pause before the verdict. Those calls are now wrapped in `may_fail`.
A second reader objects that it excuses any `OSError`, even one that comes before the scene is set. That is as it was before, and is not mended.

## The full run at ae99cf92

It took 1,046 s, and three of its tests failed.

| Failure | Cause |
| --- | --- |
| The check for circles among modules | Two new circles, in `coordination` and in `merge`. |
| The simulator's `waiters_for_one_key_are_served_in_turn` | A trial of marks for appends, which was taken out again. |
| `wal-transfers-survive-stalls` | [It forked a database that had `synchronous = off`](sqlite-wal.md). SQLite promises nothing then after a loss of power, and a fork is one. A second reader finds the new case as strict for every promise, with a narrower load. |

## The full run at aee1b87c

`forks_that_ask_at_once_fetch_their_template_once` failed, by [a race in the disk cache](bugs/forks-fill-one-slot-of-the-cache.md).

## The repeats

At ae99cf92 we repeated 224 cases by CI's schedule, on 8 to 17 cores of a busy machine. They were those since 8ceece68 that the recovered work has, those of merges, and those that got the new waits. **All 3,336 runs held, 14 to 17 of each**, which is short of the 20 that we ask for.
The cases of the other fixes were repeated 20 times by their authors, but for the long ones. Nine changed tests of merges in Rust passed 20 times each. The other changed reads of `/proc`, and `hostile`, had no repeats of their own.

## Not traced

**`hostile`'s `many_open_directories` once hung for 600 s**, on six crowded cores, before its attack had reached its height. Nothing but its time-out was kept. Two of its kind had hung before.
We suspected the harness. It forked its attacker just after starting five threads, and Rust's threads take a lock as they start, which a child could inherit. But a small program that does the same hung in none of 10,500 tries, and the unchanged test in none of 232.
The attacker is now forked first, which can do no harm. The hang may still be the daemon's.
A later reading of the listings' code found no wait for room, and no other cause. The test now prints where each of its attacker's threads is, after five minutes.

**The simulator's seed 7721218**, one of 3,000 fresh ones, lapses a steward. A half-open cut strikes that as it registers newcomers on its own machine, and one of those takes its closed port for its end. That was only read.
