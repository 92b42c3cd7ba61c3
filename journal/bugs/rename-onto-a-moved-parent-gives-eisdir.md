# Renaming a file onto its own directory gave `EISDIR`

**Found by** a tester of the fixes for unseen callers, after a run of `tests/promises/relay`.

**How it showed.** `rename("d/file", "d")` gave `EISDIR` where a local disk gives `ENOTEMPTY`, about once in 400 calls beside a loop of other renames, and once in 10,000 without. It is the same on 0c457dc2, and needs no fault or container.
Both mounts must have been moving the directories: with either alone it held. Nothing is changed, and POSIX allows either error.

**Cause.** By reading: the kernel gives `ENOTEMPTY` if the target's node is above the source's. The call looks `d` up twice, and can find a stand-in once and the main node once. The kernel then refuses it for its types.

**Tried.** A rename's lookup gave `ESTALE` if its thread had last been shown another node of that directory, so that the call would start again. Within a second, a valid rename in the same case failed with `ESTALE`.
A call has only one restart, and nothing in a lookup says which call or which try it belongs to. That is worse than the wrong one of two permitted errors, so it was dropped.

**Test.** `rename-onto-a-moved-parent-gives-eisdir`, which [now holds](../ends-of-moved-directories.md). Without tracing its race did not show the bug in three runs, so `untraced-rename-onto-a-moved-parent-gives-eisdir` leaves a node behind on purpose. That is expected to fail.
