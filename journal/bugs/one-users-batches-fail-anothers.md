# One user's batches failed another's run

**Found by** a tester of the clients.

**How it showed.** A user who takes all of a mount's batches and loses a store of their own makes another's run exit with 125, though it lost nothing.

**Cause.** A mount's 1,024 batches were counted for all users together. A command that gets none answers for everybody's losses.

**Fix.** Each user has [a share](../shares.md).

**Cost.** A mount can have 4,096 batches, which a member's close searches.

**Test.** `one-users-batches-fail-anothers`.
