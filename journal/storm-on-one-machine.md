# The whole peak on one machine

**Problem.** The main job must be timed during the storm, beside ten busy workspaces, under one request limit. That is some
70 cores of work, and we had 32. The question is about the store, and a shortage of processors would answer another.

**A scale model**, with a quarter of the resumes, workspaces and limit, is all real. But a job cannot be quartered: it makes over
100 PUTs a second, so only four would fit under the limit, and a hundred rounds would take half an hour. We did not build it.

**The real storm, and the busy workspaces replayed.** The storm had taken 15 cores, so we gave it 20 to share with the store and
the replay, and twelve jobs the other 12 (2b64cc5). It did not fit. The store, on the same cores, answered the replay in 153 ms at
the median and 1.5 s at p99, and never throttled. Mounts took 2.8 s, and 4,885 of 16,249 resumes were left out for want of threads.
Cold rounds took 47 to 57 s against 29 to 36 before the storm, which says only what a slow store costs. No mount lapsed, but 16
resumes failed with `EIO`, and their logs went with the machine. Looking for a way that they could have, we found
[one](swamped-store.md#one-rule); a wait of 30 s for validity is another. A smaller overload failed none.

**Most of the storm replayed too.** Resumes are independent, so five staggered copies of a fifth of the storm are the storm. We
kept one fifth real, to time its mounts. The store, that fifth and both replays then took 5.5 of their 12 cores, and a replayed
request 58 ms at the median and 127 at p99. The worst of 84 cold rounds was 1.05 times the worst of 22 on a quiet store (6b720be).

That is no surprise: below its limit this store serves everybody alike, and the peak uses 1,450 of 3,500 writes a second.
What the model cannot show is the replayed mounts' own latency, or how they would back off if the limit were reached.

**The real storm on all 32 cores**, with one real busy workspace and nine replayed, and no jobs (105f93f). We expected it to fit,
since the storm alone had taken 47% of the processors. It took 59%, and missed all the same: mount p99 was 9.7 s, and a sixth of the
resumes were left out, the first after 11 s. None failed and no mount lapsed, though some waited 40 s.

Counting a lone mount's threads explained the resumes left out. It has 8 or 9 where it had 7, since 2b64cc5 keeps one in reserve for
when the machine has none to give. That one hands over to a new thread every two seconds, which in a storm is over a thousand a second.
Both storms that did not fit had this change, and the one that did had neither it nor a replay beside it. We had no time to try them
apart, so whether the delay is this, the store, or a lock in the kernel is open. The next run should be the storm alone.
