# A stopping daemon waited out one deadline after another

**Found by** CI, in which `large-mapping-holds-up-sigterm` failed now and then.

**How it showed.** In an outage, a daemon was still there 105 s after SIGTERM in 4 runs of 23, with twelve at a time on two cores. The other 19 took 71 or 72 s.

**Cause.** A trace of its requests showed a READ that waited 32 s, and whose failure killed the mapping's program. That program's exit sent two FLUSH requests, and each had 40 s of its own.
The daemon needs the file's turn in order to stop its writes. It waited for the first FLUSH, and for the second too whenever that took the turn first.

[The earlier fix](large-mapping-holds-up-sigterm.md) had named two kinds of request that must share a deadline.

**Fix.** The mount notes when it was told to stop, and every wait counts from then at the latest (`is_overdue`).

**Cost.** The last commits no longer get a second 40 s in an outage that has outlasted the first.

**Test.** `stopping-daemon-has-several-deadlines`, which has the same scene and allows one deadline. `large-mapping-holds-up-sigterm` is unchanged.
It held in 30 runs of 30, with 25 cases at a time on six busy cores.
