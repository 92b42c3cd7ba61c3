# An outsider's batch fell into a run by an old pid

**Found by** an independent hunt through e47d27c6.

**How it showed.** Another user's `fsync` succeeded with the store down.

**Cause.** The daemon knew a run's maker by its bare pid, and a run can outlive that process.

**Fix.** A batch's root is known by its id and its start.

**Test.** `outsiders-batch-falls-into-a-run-by-an-old-pid`.
