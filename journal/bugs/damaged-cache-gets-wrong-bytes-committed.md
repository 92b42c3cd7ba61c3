# A damaged cache got wrong bytes committed

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A byte was changed on the cache's disk during an outage. A mapped file was saved with it, and every call succeeded.

**Cause.** Parked chunks, and the twins of mapped pages, were kept on that disk with no checksum.

**Fix.** Each has a checksum in memory. A mismatch counts as a failed read, so the file's `msync`, `fsync` or `close` gives `EIO`. The stores themselves have no other copy, and are lost.

**Cost.** One CRC for each such page or chunk that is written or read, and 8 bytes of memory.

**Tests.** `damaged-cache-gets-wrong-bytes-committed`, and `a_page_that_the_disk_has_changed_is_not_given_back` in `twins/scratch.rs`.
