# A series of slow renames left a moved directory's lock behind

**How it showed.** A program kept swapping a link between two directories, on a store that took half a second. Another mount moved an unrelated directory, and its `flock` then had two holders.

**Cause.** [Such a swap waits for the store](make-misses-old-times-put-in-place.md), and holds the kernel's one rename lock meanwhile. [The move](dot-dot-is-old-parent.md) can only try to take that lock, and missed the
gaps between the swaps. After 2 s the lookup made do with a stand-in.

**Fix.** A thread whose rename has waited for the store, while a lookup waited for a move, gives way: its next call waits at its first step until no lookup is waiting (`fuse/src/namespace/moves.rs`).
A daemon that cannot tell its callers apart holds back the next call of any.

**Cost.** That one call waits, usually for some milliseconds, and for 2 s at most.

**Still open.** The lookup still gives up if the renames that are under way take over 2 s together, as in an outage (`stalled-rename-leaves-a-lock-behind`). It holds the new parent's lock, so a longer wait would stall every change there.

**Test.** `slow-rename-leaves-a-lock-behind`.
