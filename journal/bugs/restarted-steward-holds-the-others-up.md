# A steward that was killed and mounted again held the others up for longer than one that stayed dead

**Found by** [the promise check](../promise-checks.md), with waits of up to 3.2 s where 2.5 s is promised. One of 2.5 s was traced, with the same seed and eight kills.

**Cause.** A newcomer that finds the steward's port closed on its own machine takes over at once, which can be a second after the kill and just before the others would have. It must then wait out the old read leases,
counted from its own first sight of the head, and at the greatest length that any build gives them.

**Fix.** A join says which revision of the last steward's head its mount has read, and how much longer that one's read leases can last. If it is the revision that the new steward replaced, the wait ends then
(`steward/witnesses.rs`). That is the wait which the joining mount would have kept to, had it taken over itself.

**Cost.** One more field in a join, in protocol version 15. Three earlier traces had a successor in office only after 2.4 s, on an overloaded machine. They were not kept, and this fix does not explain that.

**Test.** `a_steward_that_is_killed_and_mounted_again_holds_the_others_up_for_no_longer`, in the simulator.

**Attacked.** On real mounts, eight times: a reader was cut off as the steward was killed, and the steward was mounted again within 1.1 s. The reader never saw old bytes after another mount's close.
