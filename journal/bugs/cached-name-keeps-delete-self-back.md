# A cached name kept `DELETE_SELF` back

**Found by** a tester of the fix for [racing unlinks](racing-unlinks-raise-no-delete-self.md). It is the same on 0c457dc2.

**How it showed.** Another mount removed one of a file's two names. Seconds later a watch was added, and its own mount removed the other name, or renamed a file over it. No `DELETE_SELF` came, in any run.
Nor did one at the close, for an earlier watch on a file that was open throughout.

**Cause.** The kernel still has the first name, which keeps the inode. The event came as soon as that name was looked up, and on time if this kernel had never seen it.
The replay had the name dropped only if the file was watched at the first removal, and was not open at the second.

**Fix.** Whenever a watched file is left with no name, by any mount, and the kernel still has it, its unused names are pruned (`finish_deletions` in `replay/follow.rs`). If it is open, that is done again after its last release.
The kernel itself then raises the event, as it drops the last name.

**Cost.** One `stat` and one or two notifications for each such file.

**What is left.** The event is still missed if this mount's removal comes straight after the watch is added, or if the cached name is held with `O_PATH` (`earlier-name-keeps-delete-self-back`, which is expected to fail).
By reading, it is also missed if a closing thread is kept from running for over 50 ms between its RELEASE and letting go of the name.

**Test.** `cached-name-keeps-delete-self-back`.

**Attacked.** The case fails on 9335c3d8. Watched files were removed, replaced, made again on either mount, or turned into directories, while closed, open or held with `O_PATH`. In 120 rounds no event came early or was missed,
no old name came back, and the new file kept its bytes, path and watch. Those rounds look the name up, so they show that the fix does no harm, and not that it is needed.
