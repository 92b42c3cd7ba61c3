# An update from a parent that was rolled back undid the fork's start

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** Once a parent has been rolled back to before a fork began, updating that fork exits with 0, deletes files and brings back a removed secret.

**Cause.** Only a record's entries were doubted, and never the start.

**Fix.** The first update after such a rollback records as unknown every path at which the parent then differs from the start.

**Test.** `update-from-a-parent-that-was-rolled-back-undoes-the-forks-start`.
