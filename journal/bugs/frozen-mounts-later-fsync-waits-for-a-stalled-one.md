# A frozen mount's later fsync waited for a stalled one

**Found by** a tester who attacked [the wait for kept writes](other-mounts-directory-swap-overtakes-kept-writes.md), which had brought it in, and by the simulator's `two_suspended_mounts_do_not_both_keep_a_lock`.

**How it showed.** A mount had been frozen for 28 s. Its next `fsync` of a directory waited 30 s for another that had stalled.

**Cause.** It took any leap in the head's renewals for an outage, and its own freeze makes one.

**Fix.** An outage counts only if the steward has been answering, for 6 s, that it has no write lease to give.

**Test.** `frozen-mounts-later-fsync-waits-for-a-stalled-one`.
