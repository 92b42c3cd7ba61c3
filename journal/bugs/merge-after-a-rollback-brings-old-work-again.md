# Merge after a rollback brings old work again

**Found by** an independent hunt through e47d27c6.

**How it showed.** Once its target has been rolled back, even to a state from after the last merge, a merge of an unchanged fork undoes what the target has done since.

**Cause.** A rollback made the fork's start the base again.

**Fix.** It makes the recorded bases unknown, and a difference is then a conflict. See [the design](../safe-merges.md).

**Test.** `merge-after-a-rollback-brings-old-work-again`.
