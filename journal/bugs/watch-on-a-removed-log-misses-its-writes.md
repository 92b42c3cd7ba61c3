# A watch on a removed log missed its writes

**Found by** a tester of the clients. It is in f13bc70f too.

**How it showed.** No `MODIFY` came for another mount's writes to a file with no name, though a read gave the new bytes.

**Cause.** Changes were reported only under an inode's names.

**Fix.** A file with none is reported under an empty one, which reaches its own watches. The table keeps such a file only while it is watched.

**Cost.** None to speak of.

**Test.** `watch-on-a-removed-log-misses-its-writes`.
