# A mount's first watch missed a `chmod`

**Found by** a tester of the clients. It is in f13bc70f too.

**How it showed.** No `ATTRIB` came for a mode that another mount changed just after the watch was added.

**Cause.** The first table held the batch already, so the change passed for a write, which a directory cannot have.

**Fix.** The table is [taken back to before the batch](first-watch-misses-a-move-or-a-removal.md). Where the earlier attributes are unknown even so, the inode is reported as both written and altered.

**Cost.** An `ATTRIB` too many in that last case.

**Test.** `first-watch-misses-a-chmod`.
