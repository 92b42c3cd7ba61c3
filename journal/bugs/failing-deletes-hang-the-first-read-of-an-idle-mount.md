# Failing deletions hung the first read of an idle mount

**Found by** a tester of the operator's tools.

**How it showed.** While only bulk deletes are throttled, the first read on a mount that has just fallen asleep waits 10 s.

**Cause.** The read waited for its mount to leave, which waited for [the deletions](failing-deletes-hold-an-unmount-for-a-minute.md).

**Fix.** That entry's.

**Cost.** None.

**Test.** `failing-deletes-hang-the-first-read-of-an-idle-mount`.
