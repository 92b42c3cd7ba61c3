# Under a daemon in a container, a batch succeeds without its stores to a mapping (open)

**Found by** a tester of the clients and connectors.

**How it showed.** The command stored to a mapping after closing its descriptor. `tarn batch` exited with 0, and a crash just afterwards lost all the bytes. It also exited with 0 when the quota had refused three quarters of them.

**Cause.** If the daemon cannot see the command, `commands/batch.rs` falls back on an `fsync` of the directory. That neither waits for the commit of a file that is being released, nor hears of lost writes.

**Test.** `unseen-batch-skips-mapped-stores`, which is expected to fail.
