# Merge overwrites a save that keeps its time

**Found by** an independent hunt through e47d27c6.

**How it showed.** A save in place that keeps a file's size and time, as `cp -p` from a tree with fixed times does, is overwritten by a merge that is under way.

**Cause.** It looked for saves by size and modification time.

**Fix.** The daemon compares the file's version within the rename. See [the design](../safe-merges.md).

**Test.** `merge-overwrites-a-save-that-keeps-its-time`.
