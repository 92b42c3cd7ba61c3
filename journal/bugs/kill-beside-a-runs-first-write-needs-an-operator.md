# A kill beside a run's first write needed an operator

**Found by** a tester who attacked [the stop](../stopping-after-lost-writes.md). One kill in some hundreds left the mount waiting for `tarn rejoin`, though only a run had written. The stop had brought that in.

**Cause.** The estate was told of an unsaved write before it was told that only members had made it.

**Fix.** The two entries are made in the other order.

**Test.** `kill-beside-a-runs-first-write-needs-an-operator`.
