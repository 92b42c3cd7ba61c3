# An idle connection in WAL mode made a lapse need an operator

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md). With `--rejoin`, a freeze beside an idle SQLite connection left the mount stopped, though every transaction had been synced. The stop had brought that in.

**Cause.** The pages of `db-shm` stay dirty while a connection is open. The lapse refused their write-back, which counted as lost writes.

**Fix.** A file on which SQLite has taken a lock of its index, or which LMDB uses as its lock file, is *scratch* while it is open. Its losses still fail its descriptors, and stop nothing, since the next program sets it up afresh.

**Test.** `idle-wal-connection-makes-a-lapse-need-an-operator`.
