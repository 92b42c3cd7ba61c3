# A restart shows a server its old size by name (open)

**Found by** a tester, as part of [a larger bug](../programs-that-outlive-their-writes.md).

**How it shows.** After a kill or a lapse has lost a program's writes, its `stat` by name shows the size without them, under `tarn preload` too.

**Two failed attempts.** That call was refused, and programs took that for a missing file and [destroyed saved data](refused-stat-has-a-saved-file-started-afresh.md). A bar on such programs' changes then missed their background jobs. Both were undone.
The kernel sends one request whether the caller wants the size or only to know that the file is there.

**Tests.** `restart-shows-a-server-its-old-size-by-name`, its twin for a rejoin, and `table-shows-a-server-its-file-without-its-writes`, which are expected to fail.
