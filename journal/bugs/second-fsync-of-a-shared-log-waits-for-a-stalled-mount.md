# A shared log's second fsync waited for a stalled mount

**Found by** a tester of the fixes.

**How it showed.** Three threads that each wrote and synced made 5 records in 15 s beside a stalled appender.

**Cause.** [A fix](writers-fsync-succeeds-after-another-mounts-loss.md) had an fsync with nothing new outwait stalls. After two writes and two fsyncs, the second has nothing new.

**Fix.** Such an fsync reports the losses that are known, and waits for no stalled mount.

**Test.** `second-fsync-of-a-shared-log-waits-for-a-stalled-mount`.
