# Where a round's time goes, and two more copies

**The problem.** The p99 of the main job was 35 s, and it is set by the resumes on one mount. We logged
every request from the kernel and to the store through one such round of 34.2 s, on a busy machine:

| phase | s | closes and fsyncs that waited | cold reads that waited | the kernel's requests |
| --- | --- | --- | --- | --- |
| mount | 0.15 | | 2 requests for the head, in series | |
| status | 2.03 | 1 | 4, in series: 0.27 s | 101,000 |
| save | 0.76 | 20 of 35 ms | | 560 |
| unpack | 18.05 | 500 of 34.6 ms | | 11,800 |
| compile | 8.23 | 400 of 44 ms, among 8 jobs | 32 of 69 ms, among 8 | 64,600 |
| link | 0.86 | 10 of 51 ms | | 26,800 |
| test | 1.58 | 100 of 45 ms, among 8 | 54 of 69 ms, among 8 | 26,500 |
| commit | 2.53 | 23 of 36 ms | 3, in series: 0.20 s | 96,500 |

So about 21.7 s is durable closes, and 1.4 s cold reads in some twenty places. The other 11 s is the compiler
and the kernel's round trips. Of those, git's [could be shared out](couriers.md). `make`'s own 20,000 took 1.3 s,
one after another.

**A close in `tar`** has no fat left. The best of four draws from 20 to 80 ms averages 32. The local store adds
about 2, and the first copy leaves some 0.25 ms after the kernel's FLUSH. From one close to the next is 1.4 ms,
for 22 requests. Starting the PUT at the last write could save only the last five of those.

**What a copy buys** differs more than [we had allowed](racing-commits.md). By arithmetic, on this store:

| one more copy | saves that close | and the round |
| --- | --- | --- |
| the fourth, for one of eight compilers | 3.0 ms | 0.4 ms |
| the fifth, for `tar` | 2.0 | 2.0 |
| the sixth | 1.4 | 1.4 |
| the seventh; the eighth | 1.1; 0.8 | the same |

We were paying for the first row and refusing the next two.

**Choice.** After twelve commits back to back with no two on their way at once, a lane races six copies, as
long as the last saves 1.25 ms (`mount/pacing.rs`). Everything else is as it was. That is **time bought with
requests**, at up to $14 for an hour of waiting, and a round now makes more PUTs than JuiceFS did. We stopped at
six because a bucket's rate of writes is what limits a fleet. We left the compilers their fourth copy: the
same rule covers an installer's sixteen threads, which do nothing but wait. The gain still rests on a store whose
requests are slow independently, and the copies still stop where they do not help, or under `--frugal`.

Measured [beside the old code](earlier-figures.md#with-six-copies-and-couriers), the unpack went from about 18.8 s to about 17.1,
for 1,000 more PUTs.

## A slowdown that was not growth

On five mounts, a workspace's fourth resume had been 1 to 2 s slower than its first, in three runs of three.
With no other workspace beside it, on a busy machine, six resumes took 29.1, 30.8, 28.9, 29.3, 29.5 and 29.4 s.
Each phase of the fourth made about as many requests to the store as in the first.
So it is not history.

Those runs had nine workspaces on one machine, in three groups whose rounds differ in length, so their phases slide
past each other. When we timed that again, the slow resumes on five mounts were the third in one run and the fourth
in the other. In the first, `git status` and the tests took a second longer each, and in the second compiling took
6.8 s instead of 3.5. Going by when each round ended, the workspaces of 25 mounts were compiling at each of those moments.
