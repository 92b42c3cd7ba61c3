# Brief pauses lengthen the wait for a cut-off steward

**Found by** a tester of the fixes.

**How it showed.** After four pauses of 0.9 s of all three mounts, a cut-off steward held a save up for 17.4 s, where it had for 1.7.

**Cause.** [The allowance for starved mounts](starved-mounts-fail-writes.md). By the code it counts twice: before the takeover, and in the old steward's grace.

**Still open.** The fix stays, since its bug failed saves. To leave the allowance out of that grace was not tried.

**Test.** `brief-pauses-lengthen-the-wait-for-a-cut-off-steward`.
