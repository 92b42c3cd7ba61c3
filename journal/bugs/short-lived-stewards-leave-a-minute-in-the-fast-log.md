# Short terms left a minute of commits in the fast log

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** Twelve jobs each mounted for 5 s. Losing the log with the last mount lost all twelve files.

**Cause.** Each steward counted its ten seconds afresh, and handed over without a checkpoint.

**Fix.** With a fast log, a steward checkpoints the tail that it inherits at once. A mount that leaves first [moves its part of the log to the main bucket](../leaving-a-fast-log.md).

**Cost.** A checkpoint for each change of steward.

**Test.** `short-lived-stewards-leave-a-minute-in-the-fast-log`.
