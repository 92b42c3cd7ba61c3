# A lapse took a run's commit of outsiders' writes, and nothing stopped

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md). A run's member committed writes that a script outside had made or seen, and a lapse took that commit. The mount rejoined by itself, and the script emptied a saved file and exited with 0.

**Cause.** Whether a lost commit needs an operator went by who had called for it.

**Fix.** It also goes by who has made or seen its writes.

**Test.** `lapse-takes-a-runs-commit-of-outsiders-writes-with-no-stop`.
