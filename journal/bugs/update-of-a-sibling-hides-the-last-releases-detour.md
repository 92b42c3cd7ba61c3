# Update of a sibling hides the last release's detour

**Found by** [an attack on moments and on merges after a kill](../attacks/moments-and-killed-merges.md).

**How it showed.** Release 0.2.0 had merged a fork into its parent, and a sibling's secret into both. The parent removed that, and this release updated the fork without that path. The merge back then brought the secret, with status 0.

**Cause.** The update gave the other direction's record its numbers, and only a record without those has the family searched. What the search had found was noted in the update's own direction alone.

**Fix.** Both records get those doubts.

**Test.** The second scene of `tests/reproducers/last_release_merges.py`.
