# A writer's fsync succeeded after another mount's loss

**Found by** a tester of the core.

**How it showed.** An fsync succeeded on a mount that had once written to the file, though every mount had heard of a loss.

**Cause.** So that a stall would not stop a shared log, an fsync skipped the register if any handle on its mount had ever written.

**Fix.** It passes over known losses only through a writable descriptor, and only if its mount has written since its last fsync.

**Cost.** The first form also waited for stalled writers, which [stopped a shared log](second-fsync-of-a-shared-log-waits-for-a-stalled-mount.md).

**Test.** `writers-fsync-succeeds-after-another-mounts-loss`.
