# A long outage leaves an open log's last lines uncommitted

**Found by** a tester of the core.

**How it showed.** A program appended a line to its open log as an outage of 43 s began. Long after the store was back no other mount saw the line, and a crash then lost it.

**Cause.** The commit that follows an append by a second is tried once (`commit_log` in `fuse/src/adapter/logs.rs`), and gives up after 40 s like a program's call. Only the next write, sync or close tries again.

**Fix.** If an outage has left the appends staged, the commit waits for its end, holding nothing, and is queued again.

**Cost.** None.

**Test.** `outage-leaves-a-log-uncommitted`.

**Attacked.** A line was committed after an outage of 98 s too, which spans two attempts.
