# A write succeeded after its mount had lapsed

**Found by** tracing [an unsteady case](late-removal-takes-a-rejected-mounts-open.md).

**How it showed.** A shell wrote to a file as its mount woke from a stall, and exited with 0. The mount had lapsed, and the bytes were gone. Only the `close` failed, which a shell ignores.

**Cause.** A write checked its mount's lease only before it waited for the token or for a read lease. The lapsed mount joined as a new writer, was given both, and staged the write. An append whose mount still had the token's lease did not wait at all.

**Fix.** The lease is checked again just before anything is staged (`fs/src/write.rs`). An append that takes the token waits for a read lease, as every other write does.

**Cost.** On an idle mount, the first append after each commit waits for a heartbeat's answer. In an outage it waits for 6.4 s, once for each file. An append that has the token already still succeeds on a mount that is out of touch, and its `close` reports the loss.

**Test.** `write-succeeds-after-its-mount-has-lapsed`.
