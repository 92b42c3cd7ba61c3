# A mount without a store helps to depose a steward (open)

**Found by** a tester of the fixes. **A fix caused it.**

**How it shows.** Two of three mounts are cut off from the steward, and one of them from the store too. The other takes over, and the steward lapses, though it should win that tie.

**Cause.** [Suspended mounts that outnumber their steward's](cut-off-successor-lapses-an-idle-mount.md) count each one that answers, whether or not it could join a successor.

**Fix.** None was built, for lack of time. A mount should count only if it has just read the head.
The earlier fix stays. Here the loser is cut off from every other mount, while the old bug lapsed one that no fault had touched.

**Test.** `mount-without-a-store-helps-depose-a-healthy-steward`.
