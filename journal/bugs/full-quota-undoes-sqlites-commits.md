# A full quota undid SQLite's commits

**Found by** a tester of the fixes to purges and quotas.

**How it showed.** SQLite in WAL mode commits on a full volume. After `tarn upgrade` or a `cp -r` of its directory it silently gives the old rows, and its next write loses those commits for good.

**Cause.** SQLite reserves each page of `NAME-shm` by writing its last byte, which on a disk allocates the page. Here the rest stayed a hole. The write-back of the log's index then found no room, and the mapping showed zeros again.

**Fix.** Such a write stages zeros for the rest of its page, so the quota counts the page at once, or refuses the write. Any other program's store into a hole can still find no room.

**Cost.** 32 KiB of quota for each open database.

**Test.** `full-quota-undoes-sqlites-commits`.
