# Some late commits are not awaited (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** After the last unmapping of a closed file, another mount read the old bytes: if the first mount was paused, was cut off from the steward, had 256 reads ahead open, or had a stalled `write` to that file, or if the steward died. After the pause, what the other mount had written and synced was replaced by the earlier stores. None is a regression.

**Cause.** These are the waits that [the fix](last-unmapping-commits-late.md) leaves out.

**Tried, and dropped.** Three prototypes for the mount that is paused. Each ended the overwrite, and brought a loss of its own.

- *The late commit gives way* to whatever has been committed over its stores. But a mapping's commit holds whole pages, and nothing stored says which of their bytes are only filler. So a store was lost when another mount
  stored to other bytes of its page (`suspended-late-commit-keeps-stores-beside-anothers`). Telling the two apart needs the old bytes, which the mount no longer has, or a new format.
- *The late commit is refused* if anything is in its way. That loses the same store, with all the file's others, and no program is left to be told.
- *The steward keeps a suspended mount's announcements*, and the others wait. Only that can show them the new bytes, which are nowhere but in the paused daemon. But their first use of the file waited for 30 s, where 2.5 s is promised,
  and the paused mount had then lapsed. A machine's death would do that to any mapped file with staged stores, if one of its descriptors had been closed. Nor would it help if the paused mount were the steward.

**Test.** `suspended-late-commit-replaces-a-synced-write`, `unannounced-late-commit-is-overtaken`, `new-steward-forgets-a-late-commit`, `unqueued-release-is-overtaken` and `late-commit-behind-a-write-is-overtaken`, which are expected to fail.

**Since then** the mechanism [has been replaced](../changes-that-no-close-follows.md).
