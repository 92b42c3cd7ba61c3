# Of two mounts, a cut of the steward can lapse the other

**Found by** the history checker, and first recorded in 3ef38f7a.

**How it showed.** In the checker's `brief-cuts --mounts 2`, the steward was cut off from its peers. It suspended the other mount and took its lock, which lapsed it.

**Cause.** The steward wins a tie.

**Why no fix is possible.** With two mounts, cutting off the steward and cutting off its peer drop exactly the same packets, so no rule can treat them differently.
When the peer is cut off, semantics.md promises that the others go on within seconds, and that the peer lapses if its lock is taken. Letting the peer win would only lapse
the steward when it holds the lock. To spare both, the mounts would have to speak through the store, which is a second protocol.

**Test.** `cut-of-the-steward-lapses-its-only-peer`, which is expected to fail.
