# Rival moves of a directory give ESTALE (open)

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md).

**How it shows.** While several programs on two mounts keep moving one directory, a burst of valid renames gives `ESTALE`. That came in 1 of 9 runs of the case.

**Cause.** A build that logged the daemon's `ESTALE` replies to programs sent none on the failing mount. So it is the kernel's, for a lookup that shows a node in another parent than its own while a rename has the lock.
That means that the daemon's record has the node in the wrong place, so `..` may be wrong too until its next move. `note_renamed` moves whatever the record has at the source, which need not be what the caller holds:

- A move that is about to fail has taken the node out of the record, and then puts it back at its old name. The log showed such a rename with no source in 3 of 12 runs, and in one of the 2 that failed.
- By reading, a move that has just ended puts the main node in the place of the stand-in that the caller has found.

**Fix.** A rename between directories checks its source last, so the daemon knows from that GETATTR which node the kernel moves, and `note_renamed` takes that one. A move that fails leaves alone a node that a rename has placed. An exchange still goes by the record.
A build that counted them found the record and the kernel apart at 3 renames, in 8 runs of 25 s with twelve programs. It never failed to know the source.

**It stays open**, since the case cannot show the cure. On 4 cores it held in 12 runs of 12 without the fix too, and so did a fiercer form.

**Test.** `rival-moves-give-estale`, which is a race. `mirror/tests/seeds/places.rs` has both orders of events.
