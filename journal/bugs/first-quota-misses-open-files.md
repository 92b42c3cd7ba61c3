# A first quota missed the files that were open

**Found by** a tester of the core, at f13bc70f.

**How it showed.** `df` showed none of 18 MB, and one mount went far over the limit.

**Cause.** Nothing is charged without a quota, and nothing went through the open files when one appeared.

**Fix.** One task now works a mount's charges and its reservation out afresh ([the decision](../heirs-state.md)). It does so whenever the limits change, or a call first finds a quota.

**Cost.** On a volume with a quota, each such count reads the attributes of every file that the kernel has cached, in the background.

**Test.** `first-quota-misses-open-files`.
