# The last release's rewrite leaves a saved file barred

**Found by** a tester of the fixes.

**How it showed.** A daemon of f13bc70f wrote a damaged file afresh, and it still could not be renamed.

**Cause.** Since [a fix](truncation-during-a-stall-hides-the-loss-it-causes.md), a loss ends by a count that f13bc70f does not keep.

**Still open.** The fix stays, since its bug lost data.

**Test.** `last-releases-rewrite-leaves-a-saved-file-barred`.
