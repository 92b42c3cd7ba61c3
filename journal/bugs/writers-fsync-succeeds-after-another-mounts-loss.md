# A writer's fsync succeeded after another mount's loss

**Found by** a tester of the core.

**How it showed.** An fsync succeeded on a mount that had once written to the file, though every mount had heard of a loss.

**Cause.** So that a stall would not stop a shared log, an fsync skipped the register if any handle on its mount had ever written.

**Fix.** It does so only through a writable descriptor, and only if its mount has written since its last fsync.

**Cost.** Such an fsync can wait up to 30 s for a stalled writer.

**Test.** `writers-fsync-succeeds-after-another-mounts-loss`.
