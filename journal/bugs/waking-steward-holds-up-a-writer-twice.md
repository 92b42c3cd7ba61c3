# A steward that woke held a writer up twice

**Found by** a tester of [the fix for a silent steward](stale-pages-beside-a-silent-steward.md), which caused it.

**How it showed.** The steward of an idle volume was paused for about 2 s. A rewrite that another mount began meanwhile took 2.6 to 2.9 s, where 2.5 s is promised. It took 1.2 s before the fix.
With random timing and a store that took 1 ms or less, that happened in 4 of 86 such stalls.

**Cause.** The wait for unknown readers is left out if another writer's last heartbeat says that it is in use. A writer that gave up its link while idle cannot say so until it has joined again, and the swap can land first.

**Fix.** The wait ends as soon as a writer joins again and says that it is in use (`spare_a_busy_writer`). Leaving it out for every broken link would have brought old pages back beside idle writers too.

**Cost.** Beside such a writer, a read-only mount that polls can show old pages for 1.6 s, [as beside any that is at work](stale-pages-beside-a-silent-steward.md).

**Test.** `waking-steward-holds-up-a-writer-twice`, and `stale-pages-beside-an-idle-writer` for the wait that must remain.

**Attacked.** The case fails on 3f2acc65. The cost is real, and one lookup by the rejoining writer is enough: a polling mount's mapping then showed old bytes for 1.3 s after the steward's close, and for none before the fix.
