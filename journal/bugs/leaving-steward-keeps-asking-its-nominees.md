# A steward that was leaving kept asking its nominees

**Found by** the simulator, once a new message had changed its random choices.

**How it showed.** With the fast log down and a slow store, an unmount took over 30 s in one seed of 150, and over 18 s in twelve.

**Cause.** The steward also wanted to give way, and so asked again every few seconds. Each time began its patience afresh, and it could give up only if a recent swap fell in the short time between.

**Fix.** Its patience counts from the first nomination since it began to leave. The longest of those 150 seeds then took under 21 s, though the quickest now wait that patience out.

**Test.** `a_steward_that_is_leaving_gives_up_on_its_nominees`.
