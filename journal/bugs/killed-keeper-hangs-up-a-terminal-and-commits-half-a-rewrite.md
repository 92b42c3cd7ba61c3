# A killed keeper's hang-up committed half a rewrite

**Found by** an independent tester of the fix for killed runs.

**How it showed.** The saved file was replaced by the half.

**Cause.** The keeper leads the terminal's session, so its death sent `SIGHUP` before the front could abort the run.

**Fix.** The daemon takes a run whose keeper is dead or dying for aborted, when a dying member's close would commit a rewrite.

**Test.** `killed-keeper-hangs-up-a-terminal-and-commits-half-a-rewrite`.
