# A sync after a rejoin never ended a loss

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** After a rejoin, `sync FILE` on that mount does not end a loss while the writer's old descriptor is open. A server's log then cannot be rotated there, or on another mount.

**Cause.** The doomed writes stayed staged until their handle's release, so each fsync and rename failed at their commit, and none reported the loss.

**Fix.** An fsync through a newer descriptor discards them, and reports the loss.

**Cost.** Nothing. From reading the code, a file that only another mount has synced is still barred again at that release.

**Test.** `sync-after-a-rejoin-never-ends-a-loss`.
