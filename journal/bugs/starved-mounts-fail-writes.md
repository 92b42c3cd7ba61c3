# Starved mounts failed writes

**Found by** a tester of limits, and before that by [the promise check](../promise-checks.md).

**How it showed.** Four daemons with a sixtieth of a core each deposed and suspended one another every few seconds. A `close` then gave `EIO`.

**Cause.** Such a daemon is kept from running for 0.2 to 2 s at a time, and every wait of the protocol is about that long. A steward that missed one renewal was replaced, and then suspended for joining late.
Read leases ran out on their way. Each round added a recovery to the load, and a mount that is suspended with a file's token has its write overtaken.

**Fix.** Each mount records how late its own timers go off (`mount/delays.rs`). Ten times the third longest delay of the last 30 s is its *allowance*, so one or two pauses give none. It waits that much longer before it takes over or dials again.
It also tells the steward. If the steward's own mount and most mounts ask for one, the median lengthens the read leases, as a slow store does, and every grace. A healthy mount is as prompt as before, so the office moves to it.

**Cost.** While most mounts are starved, and for 30 s after, a stalled or crashed one can hold the rest up for about 10 s, [the steward too](brief-pauses-lengthen-the-wait-for-a-cut-off-steward.md). Heartbeats have one more field. A daemon of f13bc70f passes over it, and counts as healthy.

**What failed.**

| Attempt | Outcome |
| --- | --- |
| An allowance of four times the sum of the delays | Many slight delays gave the full 10 s, which a new mount then waited out after a crash. `waiters_for_one_key_are_served_in_turn` failed. |
| Counting only the mounts that are in use | A steward that kept stalling lengthened its leases beside a healthy, idle mount. `a_steward_that_keeps_stalling_does_not_take_the_store_for_slow` failed. |
| Leaving the steward's fitness as it was | A starved steward took its late swaps for a slow route, and handed over twice in three minutes. |

**What is left.** It takes three delays to learn, so a sudden overload can still change the steward once. A healthy steward suspends a starved mount as it does any that stalls.

**Tests.** `starved-mounts-fail-writes`, and the simulator's `starved_mounts_keep_their_steward_and_suspend_nobody`.
