# Between one PUT and the next

**Problem.** The main job waits for 610 PUTs in turn. At 28.6 ms for the best of six, its floor is 19.2 s, and it took 25.3. The aim was 0.9 of a8b8603e's time and 1.15 of the floor, with no more PUTs. **Both were missed.**

## The account

We recorded the system calls of `tar` and its daemon with `perf`, for 271 files on the second of two mounts. The machine was busy, and the recording adds its own time, so these medians are too high.

| Step | µs | What happens |
| --- | --- | --- |
| The answer arrives, until `close` returns | 525 | Three tasks wake in turn, the batches are applied, and a reader thread is woken to reply. |
| `open` | 1,857 | In one file's trace, 900 went to the last file's release and the path's requests, 150 to the create, 700 to waiting for its second copy, and 250 to reading `/proc`. |
| `write` | 302 | One or two requests, each with a read of `/proc`. |
| `utimensat` | 456 | The commit, its compression, and sending its second copy, which is not awaited. |
| `fchown`, `fchmod` | 420 | Three requests, and two more copies. |
| `close`, until the first PUT leaves | 810 | A hop to the runtime, encoding and checking the segment, and signing six copies. |
| Until the average copy has left | 60 | |

No timer of the daemon's is on this path. Losers run to their end, so no connection is lost, and the median close had six copies. The profile is flat: outside the scheduler and the allocator, no function has 1%.
So the bottleneck is some twenty requests and hops of 0.1 to 0.2 ms each. Even with none of it, the job would gain under 3 s, and the rest of its distance from the floor is the other phases' requests.

## What was tried

- **The local store's timer** rounded up twice, so the store was slower than it says. [We had left that](real-stores.md), but the floor is worked out from what it says. It now uses a `timerfd`, and is never early. That is worth
  about a millisecond a request to every build alike, and is no gain of Tarn's. Figures from before it cannot be compared with later ones.
- **A task for each copy** (8e4cb6ee), so that each leaves as soon as it is signed. In three alternating runs the first copy left after 556 to 585 µs instead of 661 to 720, but the average one after 705 to 762 instead of 722 to 796, and
  the answer took one more hop. Reverted.
- **Copies moved to where they gain most** (86f37dc5): seven in a series from its fifth commit, and two for a lone commit beside others. By arithmetic that gains 0.55 s in `tar`, and loses 0.35 s among the compilers and tests on five mounts, and 0.7 s on one.
  We reverted it on that estimate, which was too gloomy. Measured as below, the round took 24.7 s (24.5 to 24.9) against 25.1 (25.1 to 26.2), with 4,492 PUTs against 4,514. `tar` gained 0.5 s, and the compilers, short of cores, lost nothing.
  [It was taken up later](#seven-copies).
- **A firmer first guess** of what racing saves, in a model of the estimator: a new mount's first 20 closes took 673 ms instead of 678, and a round on S3 made 4% more PUTs. The estimator allows six copies from the start. What costs is the
  deliberate ramp of twelve commits, at 0.1 s for each series. Left alone.

Not tried: letting a create return before its second copy, which would weaken a promise, and opening a PUT before its bytes are known, which would gain only because the local store starts its clock at the headers.

## The round

`tarn-bench resume --cold-only --mounts 5 --seed 4711`, three times alternately, on eight cores of a machine whose others ran three more such jobs. Both builds used the new store program, and neither had link-time optimisation.

| | 92d3728c | a8b8603e |
| --- | --- | --- |
| The round, s | 25.2 (25.0 to 25.7) | 24.4 (24.3 to 24.9) |
| `tar`, s; its floor is 14.3 | 16.5 (16.2 to 16.6) | 16.0 (15.9 to 16.2) |
| PUTs | 4,461 (4,441 to 4,530) | 4,542 (4,495 to 4,569) |

That is 1.03 of a8b8603e's time, and 1.31 of the floor. The store's timer does not show against the earlier 25.3 and 24.3 s, which were from another run.

## Seven copies

Commit d800bc9a has both rules behind a variable, and `trial.sh` has the commands. Each row had eight cores of an idle machine, and three new seeds. The two rules took turns, but the new one always went first,
and steps that it cannot touch were often slower in the second turn. So the fair column is the sum of the three steps that wait for closes.

| New rule / old | The round, s | Saving, unpacking and compiling, s | PUTs |
| --- | --- | --- | --- |
| 1 mount | 25.2; 25.6; 25.2 / 25.6; 26.0; 25.7 | 21.3; 21.4; 21.2 / 21.8; 21.7; 21.6 | 4,513; 4,475; 4,464 / 4,468; 4,527; 4,434 |
| 5 mounts | 23.6; 23.5; 23.6 / 23.5; 24.6; 23.6 | 19.7; 19.4; 19.9 / 19.7; 20.6; 20.0 | 4,534; 4,524; 4,550 / 4,499; 4,526; 4,480 |
| With `--archives 8`, as an installer | 11.1; 10.9; 10.9 / 11.7; 11.4; 11.4 | 7.3; 7.2; 7.1 / 7.2; 7.0; 7.0 | **1,417; 1,392; 1,381** / 2,156; 2,181; 2,274 |
| With `--profile s3` | 21.4; 20.9; 21.3 / 21.4; 22.1; 21.7 | 17.7; 17.6; 17.8 / 17.7; 18.3; 18.2 | 1,867; 1,942; 1,868 / 1,854; 1,922; 1,795 |

We took the new rule. It gains about 0.3 s of a round for under 1% more PUTs, and parallel work makes a third fewer PUTs for 2% more time. That is far from the 2.4 s that the aim needs.

## When a store slows down

While racing gains nothing, one write in sixteen is a trial, and each trial moved a mean of 128 timings. In the same model, a store that went from S3 Express's latencies to 20 to 80 ms got four copies again only after
908 writes (1,242 at worst). The mean now covers eight trials, and it takes 60 (106). PUTs on the three steady stores changed by under 0.2%.
