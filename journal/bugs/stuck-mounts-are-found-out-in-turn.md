# Many stuck mounts are found out in turn

**Found by** the simulator, with seed 904102862 at 9335c3d8.

**How it showed.** Twelve of 25 mounts were jammed at once, the steward among them, while all were replacing one file. A healthy mount's rename took 15.8 s, where 5 s is promised. Nothing was lost.

**Cause.** A jammed mount still sends heartbeats and joins again, so only a recall that it leaves unanswered shows it up. Requests for one key take turns, and only those whose turn it is recall anything (`steward/table.rs`).
In that run, seven mounts were suspended at six different moments, over a second apart, and the steward took 5.8 s to stand aside. If most mounts are jammed, they also take the steward's place one after another.

**Fix.** A stuck mount [says so](../fitness.md#stuck-mounts), and all of them share one wait.

**Test.** `mounts_that_are_stuck_together_cost_one_wait`, in the simulator. It shows the second way, with a wait of 10 s. Smaller scenes of the first way gave only 5.3 s, so that seed is its only full example.
