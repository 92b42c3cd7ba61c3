# A stopped mount's `stat` missed another mount's save

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md), which had brought it in. Another mount wrote the file afresh and synced it, and a `stat` still gave the size of the lost writes.

**Cause.** That size was shown for as long as the mount was stopped.

**Fix.** It is shown only while the file has the version that this mount had marked. Reads are still refused. After a lapse that has lost only appends, which have no mark, the old size is still shown until the rejoin.

**Test.** `stopped-mounts-stat-misses-another-mounts-save`.
