# Merge drops a save from a working directory

**Found by** an independent hunt through e47d27c6.

**How it showed.** While a merge removes or renames a directory, a program that works in it opens, writes and syncs a file with no error, and the merge deletes that save.

**Cause.** The old tree was checked once, and then removed with whatever it held.

**Fix.** Files go one by one if they are unchanged, and directories by `rmdir`. See [the design](../safe-merges.md).

**Test.** `merge-drops-a-save-from-a-working-directory`.
