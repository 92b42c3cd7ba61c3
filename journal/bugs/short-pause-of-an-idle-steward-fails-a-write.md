# A short pause of an idle steward lost a write beside a read-only mount

**Found by** a tester of how files are written and read, in an attack on [the fix for short pauses](short-pause-fails-a-write-beside-a-reader.md). The [report after a pause](append-moves-after-its-poller-has-gone.md) caused it.

**How it showed.** As in that bug, but the volume had been idle for 6 s before the pause of 1.7 s. The `close` gave `EIO`. It did not without the read-only mount, or after a pause of 1.2 s.

**Cause.** The steward counts the 2.6 s from its last swap of the head, and on an idle volume it swaps only every 6 s. A read-only mount counts from there too, so one that was in use could have polled.

It took only 1.1 s of silence, so the steward's other test, of 1.6 s since it had heard from that mount, could also miss a poller.

**Fix.** Both sides now count the same 2.6 s. A mount that has joined polls only once it has also been in use or unserved for that long (`election/watch.rs`). So for one that was idle and in touch,
the steward counts from when it last ran, if that is later than its last swap. It also swaps as soon as it wakes (`steward/reports.rs`).

**Cost.** When an idle volume's steward falls silent, a read on such a mount waits up to 1.5 s longer, about as long as on a busy volume. No new message.
A pause of about 2.2 s or more still fails the write, and so does a shorter one if the store then takes the rest of that time over the swap.

**Test.** `short-pause-of-an-idle-steward-fails-a-write`, and `short-pause-hides-no-poller` for the mount's side.

**Attacked.** The first case fails on a92076ba, and the second on 0c457dc2. Both hold now. A read-only mount gave no stale answer in 36 random pauses and cuts of an idle volume, and one that had died failed no write. But [a cut just before the pause](cut-before-a-short-pause-hides-a-poller.md) hid a poller, and its fix has replaced these counts.
