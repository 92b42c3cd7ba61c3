# A mount that stalled while it filled the disk cache slowed every other mount's writes there

**Found by** a tester of [the turns to fill a set](forks-fill-one-slot-of-the-cache.md).

**How it showed.** With one mount frozen in its turn, four forks of another volume fetched their template two or three times. It cost only time.

**Cause.** Each other mount's one writing thread waited a quarter of a second for every batch in those sets, and learnt nothing from that. A batch that wraps round the last set has the turn for all of them.
A turn to fetch ends only once its spans have been written, so the other forks gave up on it.

**Fix.** A mount remembers the last 64 turns that it has waited for in vain, by the range that the kernel gives for each, and does not wait for those again.

**Test.** `a_stalled_mounts_turn_is_waited_for_once`. The tester's own script, which has to catch a mount in its turn, then held in 3 runs of 3.
