# A short pause loses a write on a volume with a read-only mount

**Found by** a tester of how files are written and read, in an attack on [the steward's report after a pause](append-moves-after-its-poller-has-gone.md), which caused it.

**How it showed.** The steward was paused for 1.7 s, and a mount with read-only keys was idle. A write that lay where another mount had since appended was lost, and its `close` gave `EIO`. Nobody had read the file.

**Cause.** The steward reports possible polling once it has not heard from such a mount for 1.6 s. That is less than the head must stand still before anybody polls.

**Fix.** On waking it only notes that mount. It reports it if the head has stood for those 2.6 s by the time that a swap sent after the pause has won, since polling can begin until then.

**Cost.** None. A longer pause still fails such a write.

**Test.** `short-pause-fails-a-write-beside-a-reader`.

**Attacked.** The case held 320 times of 320 on a busy machine, 240 of them with 16 at once on two cores. It held with a pause of 2.4 s and failed with 2.6 s, since the head has just been swapped when it pauses. [An idle volume](short-pause-of-an-idle-steward-fails-a-write.md) needed another fix.
