# An heir did not count a removed file that was held without a handle

**Found by** a tester of the core, at f13bc70f.

**How it showed.** One mount held 18 MB of readable bytes under a quota of 10 MB.

**Cause.** An heir counted again only the files that had handles.

**Fix.** One task now works a mount's charges and its reservation out afresh ([the decision](../heirs-state.md)). It goes through every file that the kernel holds.

**Cost.** On a volume with a quota, each such count reads the attributes of every file that the kernel has cached, in the background.

**Test.** `upgrade-stops-counting-a-held-removed-file`.
