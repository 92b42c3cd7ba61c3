# Just after an upgrade, a run waited for the store

**Found by** CI, in which `deferred-fsync-waits-at-the-gate` failed once. It then held 1,900 times of 1,900, with pauses and latencies drawn at random. That run's logs were not kept, so this cause fits what it printed but is not proved to be its cause.

**How it showed.** A member's change waited until its earlier closes were durable, though nobody outside could hear of it. That costs one PUT, or the whole of an outage that begins just then.

**Cause.** Until the daemon has surveyed the outsiders' watches, everything counts as watched. A new run waits up to 200 ms for that survey. An heir began it and answered members at once, so a survey of a few milliseconds could lose the race.

**Wrong guesses.** A lease that ran out in the outage gives the same wait, but needs over a second that the case did not have. An outsider's `stat` whose call cannot be read makes only the root suspect, and forcing that did not fail the case. Delaying the survey by 100 ms failed it in 4 runs of 8.

**Fix.** An heir that has inherited a run waits for the survey as a new run does, before it answers anybody.

**Cost.** An upgrade of a mount with a run pauses for as long as the survey takes, up to 200 ms more.

**Test.** `inherited-run-waits-for-the-store`, in which an outsider's 4,000 descriptors make the survey slow enough. It is among the long cases, since a busy machine can take over 200 ms.
