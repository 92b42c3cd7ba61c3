# A mapping went on showing writes that had been thrown away

**Found by** a developer who was working on related bugs, and first recorded in 91188a0d.

**How it showed.** A close failed in a long outage, and a mapping on its mount still showed the discarded bytes afterwards.

**Cause.** Pages were dropped when the file's version changed. Staged writes have no version, so nothing changed when they went.

**Fix.** Discarding staged writes, for whatever reason, alerts the mount's own kernel, as does a lapse. The pages then count as old whatever the version.

**Cost.** None.

**Test.** `mapping-shows-discarded-writes`, and `mapping-shows-refused-writes`, which needs no outage.

**Attacked.** A private mapping of writes that were staged under a lock, through a pause that lost both, and a rejoin. It gave `SIGBUS`, and not those bytes.
