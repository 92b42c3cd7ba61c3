# Merge changes the target and then is refused

**Found by** an independent hunt through e47d27c6.

**How it showed.** If a tree that the fork has removed holds another user's directory, an ordinary user's merge changes the target, and only then fails.

**Cause.** Only the parents of the renamed paths were checked.

**Fix.** Every directory from which a name goes is checked first. See [the design](../safe-merges.md).

**Test.** `merge-changes-the-target-and-then-is-refused`.
