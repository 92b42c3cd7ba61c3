# A purge missed the segments in an old fast log

**Found by** a tester who followed up the fixers' leads.

**How it showed.** A volume left its fast log after an unmount that was cut short. A removed secret stayed in that log, although a purge succeeded.

**Cause.** `tarn move-log` left the old log's segments, and the head forgot that log.

**Fix.** Before it swaps the head, it deletes the segments that nothing needs. The seals stay.

**What is left.** A log that is down must not stop the move, and an abandoned lane or a point's stranded segment may be the only copy. Those stay, and the command says that no purge will reach them. Only a head that remembers old logs would end that.

**Test.** `purge-misses-segments-in-an-old-fast-log`.
