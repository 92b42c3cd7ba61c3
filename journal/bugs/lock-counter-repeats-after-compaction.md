# Two mounts held one exclusive lock, after a compaction and a change of steward

**Found by** a developer who was working on related bugs, and first recorded in 955babf9.

**How it showed.** In the simulator, with two stalls at once. A mount took a lock and was suspended before storing that. Another took the lock,
wrote and unlocked. The steward changed, and the first mount resumed and went on under its lock.

**Cause.** A new steward does not know which locks were used, so the mount compares the list, which ends in a count of its changes. A compaction had
removed the empty list. The count began again from zero, and reached the number that the mount remembered.

**Fix.** A new list starts its count at a number that is made from its writer and batch (`Transaction::lock_counter_after`).

**Cost.** About nine more bytes in a file's list of locks. The format is unchanged.

**Test.** `an_unsaved_lock_is_not_taken_again_over_a_list_that_has_started_afresh`, in the simulator.

**Attacked.** With the same 6,000 seeds of two stalls at once, half of them with locks. No lock had two holders.
