# An old loss had a run's exit empty a file

**Found by** an independent hunt through e47d27c6.

**How it showed.** At the first command's exit every other program was killed, and a file that one was rewriting was left empty.

**Cause.** The keeper took a failure to settle for the end of the run, which the daemon had not ended.

**Fix.** A failure to settle makes that command's status 125, and only a failed barrier ends the run ([the design](../fate-of-a-run.md)).

**Test.** `old-loss-has-a-runs-exit-empty-a-file`.
