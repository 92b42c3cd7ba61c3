# A change of steward lapsed a mount whose keys nobody had used

**Found by** an audit of the exceptions to the promises.

**How it showed.** A mount was cut off in a burst for a few seconds, and the steward unmounted meanwhile. The mount lapsed, though nobody had looked at what it had changed.

**Cause.** Only the steward that sealed a writer knew which of its keys had been granted since. The head passed that on only if the volume was closed.

**Fix.** A steward leaves that record with its mount as its term ends, in whatever way, and the mount brings it to the next steward (`steward/memoirs.rs`). A term that never finished its recovery does not break the chain.

We also weighed recording each such grant in the head before it is made, which would outlast a steward's crash. That puts a swap before each of up to thousands of narrow grants, and leases would no longer move without the store. It was not built.

**Cost.** After a change of steward, all grants are narrow while a mount that was at work stays suspended, as after a steward's crash. The record is still lost if the old steward's mount dies or is sealed too, if it has over 8,192 ranges, or if either steward is of the last release. The model does not have this rule.

**Test.** `a_lost_burst_does_not_come_back_without_an_unbroken_record_of_grants`. **That test was changed:** it had required the lapse after a handover. With the same faults it now requires that the mount carries on, and that it lapses if the keys are used under either steward. Its case of a killed steward is the same.
