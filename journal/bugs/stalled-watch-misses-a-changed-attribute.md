# A stalled watch missed a changed extended attribute

**Found by** a tester of the clients. It is in f13bc70f too.

**How it showed.** No event came for a `setxattr` that another mount made while the watcher's was cut off.

**Cause.** After a gap two tables are compared, and they held nothing of extended attributes.

**Fix.** The table has a hash of each.

**Cost.** About 24 bytes for each extended attribute, while anything is watched.

**Test.** `stalled-watch-misses-a-changed-attribute`.
