# One user's open files stopped all other users

**Found by** a tester of limits.

**How it showed.** One ordinary user who opens 524,288 descriptors for reading makes every open and listing on that mount fail, even root's.

**Cause.** A mount's handles were counted for all users together.

**Fix.** Each user has [a share](../shares.md). An heir is told whose each handle is.

**Cost.** A mount can have 655,360 handles. Each open and release takes one more lock.

**Test.** `one-users-open-files-stop-all-other-users`, and `a_user_who_has_all_the_handles_that_they_may_leaves_some_to_another` in the simulator.
