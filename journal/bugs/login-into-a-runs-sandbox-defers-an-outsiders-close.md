# A login into a run's sandbox had its close deferred

**Found by** an independent hunt through e47d27c6.

**How it showed.** An outsider's close succeeded with the store down, and a crash lost the file.

**Cause.** pam_limits copies the limits of process 1, which was a member. The tag counted in any process of the maker's user.

**Fix.** A member must have been born below its batch's root ([the design](../membership.md#only-what-was-born-below-a-root)). That also leaves out an outsider's orphan that the sandbox has adopted, which `orphan-in-a-runs-sandbox-defers-an-outsiders-close` checks.

**Test.** `login-into-a-runs-sandbox-defers-an-outsiders-close`.
