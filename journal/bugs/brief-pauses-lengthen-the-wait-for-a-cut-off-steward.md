# Brief pauses lengthen the wait for a cut-off steward

**Found by** a tester of the fixes.

**How it showed.** After four pauses of 0.9 s of all three mounts, a cut-off steward held a save up for 17.4 s, where it had for 1.7.

**Cause.** [The allowance for starved mounts](starved-mounts-fail-writes.md). It counted twice: before the takeover, and in the old steward's grace.

**Fix.** What the old steward has had of the allowance before the takeover is taken off its grace, unless it answers its summons (`steward/eviction.rs`). The save now takes 10.6 s.

**What is left.** That is still not 1.7 s. The read leases that were given are 10 s long, and must run out before another mount writes. A mount cannot tell three pauses from the beginning of an overload.
Another mount that falls silent together with the steward still gets a whole allowance of its own.

**Test.** `brief-pauses-lengthen-the-wait-for-a-cut-off-steward`.
