# `stop-mounts` skipped a mount inside another

**Found by** a tester of the operator's tools.

**How it showed.** `tarn agent stop-mounts` succeeds, but neither stops nor waits for a mount whose directory is in another of the agent's mounts. A shutdown then loses its writes.

**Cause.** Detaching the outer mount took the inner ones out of the table, so they counted as gone.

**Fix.** It takes the deepest first, and stops a daemon even if its mount cannot be detached. It also clears away a dead mount, which it used to leave with status 0.

**Cost.** None.

**Test.** `stop-mounts-skips-a-mount-inside-another`.
