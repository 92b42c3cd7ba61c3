# A cut just before a short pause hid a poller

**Found by** a tester of how files are written and read, in an attack on [the fix for an idle steward's pause](short-pause-of-an-idle-steward-fails-a-write.md), which brought it back. The case holds on a92076ba, and fails on 0c457dc2.

**How it showed.** A mount with read-only keys was cut off from an idle steward, and began a read. The steward paused 1.2 s later, for 1.9 s. The mount polled, showed a record and died. That record then moved behind an earlier write.

**Cause.** The steward takes a mount that it has heard within 1.5 s for idle until the pause, and allows only 0.1 s for a heartbeat on its way. The mount had been counting since the cut.

**Fix.** The steward counts from when it last heard from that mount. By itself that would fail a write after a pause of 1.5 s, since an idle mount is heard only once a second. So both sides now wait for that second too: 3.6 s in all (`POLLING_PATIENCE`).

**Cost.** If the steward falls silent and nobody takes over, a read on such a mount that had been idle waits up to 1 s longer. That is within the documented 10 s. No new message.

**Test.** `cut-before-a-short-pause-hides-a-poller`, which failed in most runs.

**Attacked.** No shown record moved in 96 random cuts and pauses of 2 to 4.5 s in all, of which 39 lasted long enough for the read to be answered. A read that began 1.7 s into the steward's pause took about 1 s longer than before, and at most 5.3 s.
This case and `short-pause-hides-no-poller` now end before the mount may poll, so they test its patience and not the steward's report.
