# A stopped mount's `stat` missed another mount's save

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md), which had brought it in. Another mount wrote the file afresh and synced it, and a `stat` still gave the size of the lost writes.

**Cause.** That size was shown for as long as the mount was stopped.

**Fix.** It is shown only while the file has the version that this mount had marked. Reads are still refused.

**It came back.** An append has no mark. We had thought that only a lapse could show that, since an heir marks what it has lost. But that mark is of the version that the heir finds. The history checker's `replacements` failed once in a full run: another mount appended and synced while a daemon was being replaced, and a `stat` before the rejoin gave the lost size.
The size is now recorded with the committed version that the writes were made over, and is shown only while the file has that version. That costs one more entry in the estate for each file that is being written.

**Test.** `stopped-mounts-stat-misses-another-mounts-save`, and `stopped-mounts-stat-misses-another-mounts-append`, which has the kill and the lapse.
