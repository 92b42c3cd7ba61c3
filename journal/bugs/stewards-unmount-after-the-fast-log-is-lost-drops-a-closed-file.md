# The steward's unmount dropped a closed file after the fast log was lost

**Found by** a tester of the core, at f13bc70f.

**How it showed.** The log's bucket came back empty. The steward's unmount gave status 0, and the file was gone.

**Cause.** No successor could write to the log, so the steward said goodbye with its tail only in memory.

**Fix.** A steward checkpoints before it looks for a successor, and any other mount [moves its part of the log to the main bucket](../leaving-a-fast-log.md) before it leaves. An unmount that cannot say goodbye fails.

**Cost.** With a fast log, an unmount waits for a checkpoint, and fails if the main bucket is down.

**Test.** `stewards-unmount-after-the-fast-log-is-lost-drops-a-closed-file`, and `unmounts_leave_nothing_that_needs_an_emptied_log` in the simulator.
