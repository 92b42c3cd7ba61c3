# A killed fsync outwaited a stall and used up the loss

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** An fsync that waits for a stalled mount outlives SIGKILL by 30 s. It then uses up the report of the loss, which nobody hears, and the next rename publishes an empty file.

**Cause.** The wait for a holder did not look at its caller, and the fsync's failure counted as the loss's report.

**Fix.** The wait ends when its caller is seen to be killed.

**Cost.** Nothing. A caller that the daemon cannot see still waits to the end.

**Test.** `killed-fsync-outwaits-a-stall-and-uses-up-the-loss`.
