# A second writer's commit hid a lapsed mount's loss

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** Two mounts each write a part of one file, and the first lapses. The second one's rename waits for it, and then replaces a saved file with one that lacks the first part.

**Cause.** The steward took any later version for the lapsed mount's own commit, of which word might never have come.

**Fix.** It looks for that commit in the mount's durable batches. Without one, the loss covers every version up to the next truncation.

**Cost.** The steward goes through the keys of each batch whose writer has entries in the register.

**Test.** `second-writers-commit-hides-a-lapsed-mounts-loss`.
