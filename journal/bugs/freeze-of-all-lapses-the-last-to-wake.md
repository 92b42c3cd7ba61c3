# A freeze of all mounts lapsed those that woke last

**Found by** [the promise check](../promise-checks.md), and named as a bug by an audit of the weakened promises.

**How it showed.** All mounts were frozen for under 30 s, and woke some seconds apart. The first answered without a rename that had returned, and that rename's mount lapsed.

**Cause.** The first to wake gave the steward 1.1 s. It then took over, suspended both the maker and the keeper of a change, and used its keys.

**Fix.** A mount that wakes from a freeze, and finds by the store's clock that the head has stood throughout, takes the freeze for a common one.
It waits for half as long again as it was frozen, but not beyond 30 s from the freeze's start (`election/watch.rs`). A steward whose port is closed, or that is known to be dead, is replaced as before.

**Cost.** If the steward never wakes, the mounts that were frozen with it wait for up to 18 s more. A mount that was not frozen waits no longer, and takes over for them.

**What is left.** If such a mount goes on, or the first to wake runs out of patience, [the change's maker can still lapse](../second-copy.md#when-a-maker-and-its-keeper-stall-together).

**Tests.** `freeze-of-all-lapses-the-last-to-wake`, and the simulator's `a_freeze_of_all_mounts_lapses_none_though_they_wake_seconds_apart`.
