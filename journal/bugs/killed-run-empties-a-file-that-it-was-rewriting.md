# A killed run emptied a file that it was rewriting

**Found by** the developer, while giving a run's fate one owner.

**How it showed.** After `SIGKILL` to `tarn run` or its keeper, a file that a member had truncated was left with half its text.

**Cause.** The survivor killed the members without telling the daemon, which took the closes at their deaths for saves.

**Fix.** The survivor stops the members, aborts the run in the daemon, and only then kills them ([the design](../fate-of-a-run.md)).

**Test.** `killed-run-empties-a-file-that-it-was-rewriting`.
