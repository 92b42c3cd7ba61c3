# A record moved though a mount had polled it while the steward was paused

**Found by** an attack on [guards](crash-fails-a-write-beside-appends.md).

**How it showed.** The steward was paused, a mount with read-only keys showed a record by polling, and that mount ended. The steward resumed, and an earlier write moved the record.

**Cause.** Mounts [allowed for polling](polled-append-moves-under-a-new-steward.md) only when they had missed reports. A steward that comes back has sent none that they could miss.

**Fix.** A steward that wakes from a pause, and has not heard from such a mount for a read lease, first reports that it may have read any file (`steward/reports.rs`).

**Cost.** On a volume with such mounts, a write beside unread appends is then refused, as it is after a steward's crash. No new message.

**Test.** `append-moves-after-its-poller-has-gone`.

**Why no fix is possible** for a mount that comes and goes while the steward is silent (`append-moves-after-an-unknown-poller`). It writes nothing and reaches nobody, so the others get just what they get in
`stall-fails-a-write-beside-appends`, where the write must be saved. Nor can the poller tell which records may move, so it could only refuse to show any log. Either loses more than a record that is read twice.
A known mount that is cut off from a running steward could be allowed for in the same way as after a pause, but then every stall of a reader would fail other mounts' writes.

**Attacked.** The record stayed with the write on either mount, with its `close` queued during the pause, with either mount resumed first, and with the poller killed, stopped or unmounted. A write that began after the pause was saved.
But [a pause that is too short for polling](short-pause-fails-a-write-beside-a-reader.md) now loses a write too.
