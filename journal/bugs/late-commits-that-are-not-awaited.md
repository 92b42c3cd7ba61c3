# Some late commits are not awaited (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** After the last unmapping of a closed file, another mount read the old bytes: if the first mount was paused, was cut off from the steward, had 256 reads ahead open, or had a stalled `write` to that file, or if the steward died. After the pause, what the other mount had written and synced was replaced by the earlier stores. None is a regression.

**Cause.** These are the waits that [the fix](last-unmapping-commits-late.md) leaves out.

**Test.** `suspended-late-commit-replaces-a-synced-write`, `unannounced-late-commit-is-overtaken`, `new-steward-forgets-a-late-commit`, `unqueued-release-is-overtaken` and `late-commit-behind-a-write-is-overtaken`, which are expected to fail.
