# A long wait for a steward fails a healthy mount's write

**How it showed.** The checker's `slow-store` kills the steward while the store takes seconds. Two healthy mounts then wrote the same bytes, and one's close gave `EIO`.

**Cause.** After 6.4 s without a steward a write went ahead with no token, so that an outage should fail no `write`. But a successor can need longer than that.

**Fix.** It waits for 31.6 s, which is longer than any stall that should cost only time, and still ends before the call's deadline. That counts as a wait which has run out, so a
synchronous write does not wait as long again for its commit. Never to go ahead would be simpler, but a server would then lose its log's writes in a long outage.
