# The last release's rewrite leaves a saved file barred

**Found by** a tester of the fixes.

**How it showed.** A daemon of f13bc70f wrote a damaged file afresh, and it still could not be renamed.

**Cause.** Since [a fix](truncation-during-a-stall-hides-the-loss-it-causes.md), a loss ends by a count that f13bc70f does not keep.

**Still open.** The fix stays, since its bug lost data. f13bc70f raises the same count for a rewrite as for any other truncation, so to count rewrites in that part would let its `truncate -s +1` end a loss. Nothing was built.

**Test.** `last-releases-rewrite-leaves-a-saved-file-barred`.

**How it ended.** [No volume is shared with that release any more](../level-2.md), so the case has gone.
