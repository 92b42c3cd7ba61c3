# A steward's stall brought an ended loss back

**Found by** a tester of the fixes.

**How it showed.** `sync FILE` ended a sleeper's loss. The steward stalled for 7 s, and the file was barred again.

**Cause.** [The vigil](stewards-unmount-forgets-a-sleepers-loss.md) woke the sleeper, which entered its loss as a new one.

**Fix.** [Losses and their ends are numbered](accepted-loss-comes-back-with-a-bystander.md), so the end counts. It is still forgotten once every mount that has heard of it is gone or replaced.

**Cost.** None beyond that fix's.

**Test.** `stewards-stall-brings-an-ended-loss-back`.
