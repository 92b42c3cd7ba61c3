# An outage lapsed a mount that had been suspended just before it

**Found by** the first hunt, at ae38934.

**How it showed.** A mount stalled for two seconds, and the store went down for 35 s before it had resumed. It lapsed, with no conflict.

**Cause.** The steward counted the outage against it while its own swap was still unanswered. And a newcomer that found the head old gave up every
suspended member at once.

**Fix.** A steward gives a suspended mount up only just after a swap has won, by when an outage has restarted the count. A newcomer keeps such a
mount's place for 30 s, however old the head is, if it [answers a summons](newcomer-revives-a-zombie.md).

**Cost.** A dead mount that was suspended when the volume was last used holds its seat, and keeps orphans from being reclaimed, until a
steward has waited 1.5 s for its answer or has found its port closed.

**Test.** `outage-lapses-suspended-mount`.

**Attacked.** With a writer that really had been cut off for 40 s, and with one whose machine had vanished. The newcomer kept both ([since mended](newcomer-revives-a-zombie.md)).
