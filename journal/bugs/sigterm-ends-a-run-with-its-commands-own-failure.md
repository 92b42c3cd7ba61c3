# SIGTERM ended a run with its command's own failure

**Found by** an independent hunt through e47d27c6.

**How it showed.** A drained worker's job gave its own status, as a failed build does.

**Cause.** The stopping daemon failed the job's calls, and still passed the run's last barrier.

**Fix.** The daemon notes each run one of whose calls it could not serve, and every run as it begins to stop. A command that then fails gives 125, and one that succeeds still gives 0. `long-outage-ends-a-run-with-its-commands-own-failure` checks the same for an outage.

**Test.** `sigterm-ends-a-run-with-its-commands-own-failure`.
