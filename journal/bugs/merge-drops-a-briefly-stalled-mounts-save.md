# Merge drops a briefly stalled mounts save

**Found by** an independent hunt through e47d27c6.

**How it showed.** A merge removes or replaces a file that a briefly stalled mount has already written to. It reports no conflict, and that mount's `fsync` succeeds.

**Cause.** It relied on a link to collect every mount's writes, which no longer waits for a suspended writer.

**Fix.** The daemon's conditional rename collects them, and the merge waits while a writer is suspended. See [the design](../safe-merges.md).

**Test.** `merge-drops-a-briefly-stalled-mounts-save`.
