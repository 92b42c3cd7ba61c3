# Under a daemon in a container, a batch succeeds without its stores to a mapping

**Found by** a tester of the clients and connectors.

**How it showed.** The command stored to a mapping after closing its descriptor. `tarn batch` exited with 0, and a crash just afterwards lost all the bytes. It also exited with 0 when the quota had refused three quarters of them.

**Cause.** If the daemon cannot see the command, `commands/batch.rs` falls back on an `fsync` of the directory. That neither waits for the commit of a file that is being released, nor hears of lost writes.

**Fix.** That `fsync` now [waits for the commits of releases](last-unmapping-commits-late.md). And such a batch asks the mount for its count of lost writes, before the command and after the `fsync`, and fails if it has risen.

**Cost.** One more `ioctl`. The daemon cannot tell whose writes they were, so another program's loss on the same mount fails the batch too.

**Test.** `unseen-batch-skips-mapped-stores`.

**Attacked.** The case fails on 0c457dc2, and holds now. [Any user can fail another's batch](unseen-batch-fails-for-a-strangers-loss.md), which is a regression.
