# A dormant mount stored a purged secret again

**Found by** a tester of backup and restore.

**How it showed.** A secret is removed, and a purge succeeds beside the idle mount. That mount later writes the secret's bytes into the bucket again, in a hint.

**Cause.** The mount remembered what it had read before it slept, and copied those chunks from its cache into the next hint.

**Fix.** Once a volume has been purged, its hint copies only from its own packs that are still in the table, from what is not yet checkpointed, and from the previous hint. A purge retires every object with a removed byte, so this holds whichever mount reported the read. The steward must be of this release.

**Cost.** On a volume that has ever been purged, a pause reads the pack table. The hint then lacks inherited chunks, and those that a compaction has moved since they were read.

**Test.** `dormant-mount-stores-a-purged-secret-again`.
