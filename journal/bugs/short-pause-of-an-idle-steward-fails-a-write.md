# A short pause of an idle steward still loses a write beside a read-only mount (open)

**Found by** a tester of how files are written and read, in an attack on [the fix for short pauses](short-pause-fails-a-write-beside-a-reader.md). The [report after a pause](append-moves-after-its-poller-has-gone.md) caused it.

**How it showed.** As in that bug, but the volume had been idle for 6 s before the pause of 1.7 s. The `close` gave `EIO`. It did not without the read-only mount, or after a pause of 1.2 s.

**Cause.** The steward counts the 2.6 s from its last swap of the head, and on an idle volume it swaps only every 6 s. A read-only mount counts from there too, so one that was in use could have polled.

**Test.** `short-pause-of-an-idle-steward-fails-a-write`, which is expected to fail.
