# Another mount's fsync skipped writes from before a stall

**Found by** the fixer of the record of losses.

**How it showed.** An fsync does not save another mount's uncommitted writes, if that mount has since stalled for a few seconds and come back.

**Cause.** The suspension had ended the writer's token, so there was none to recall.

**Fix.** Writes that have lost their token stay in [the register of unsaved writes](../register-of-unsaved-writes.md), and their mount is asked directly. Taking the tokens again on return would have left a gap, and had others' rewrites committed for nothing.

**Cost.** See the register's entry.

**Test.** `other-mounts-fsync-skips-writes-from-before-a-stall`.
