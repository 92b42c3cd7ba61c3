# An upgrade lost a `read` into a mapping

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** `msync`, `fsync` and `close` succeeded, and the file had zeros in place of about one read for each upgrade.

**Cause.** The sentinel drops all pages when a daemon ends, so such a read's buffer belongs to no file. A daemon makes up for that by staging the bytes, but an heir knew of no mapped file until a page was read again.

**Fix.** An heir counts each inherited file that may be dirty as a possible buffer. Such a read can stage bytes, so a drain now also waits for it as for a write.

**Cost.** While any file may be mapped for writing, direct reads are held back during an upgrade's pause.

**Test.** `upgrade-loses-a-read-into-a-mapping`.
