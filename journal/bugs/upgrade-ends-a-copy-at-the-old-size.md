# During an upgrade, a copy ended before another mount's synced bytes

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** For 0.1 s, `copy_file_range` said that an open file ended before bytes whose fsync had returned.

**Cause.** An heir joins its steward before it listens for alerts, and each alert that found no listener counted as heeded.

**Fix.** An heir keeps its alerts from the start, and answers each only once it has been heeded.

**Cost.** Another mount's close or fsync of a file that is open here waits until the heir serves.

**Test.** `upgrade-ends-a-copy-at-the-old-size`.
