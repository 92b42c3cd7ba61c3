# In an outage, a call that is queued behind a link of its file waits for 80 s

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](create-behind-a-swap-outwaits-deadline.md). It came with the wait for [links that are made anew](make-misses-old-times-put-in-place.md).

**How it showed.** A `link` to a name that had just been removed was waiting for the store when its mount was cut off for 90 s. An `fchmod` of that file waited for 80 s. One behind a rename that waits for the store is late too, as it was before links waited.

**Cause.** Those calls hold the file's lock, but their requests name its directory. So `may_have_awaited` (`fuse/src/requests/queues.rs`) does not see that the next request on the file was queued behind them.

**Fix.** A link, rename or removal whose time runs out is noted against its files too (`files_locked_by`). A link's request names its file, and the others' are what their thread last looked up.

**Cost.** A call on such a file [can fail early](timeout-fails-a-call-that-has-just-begun.md), as one on its directory could already.

**Test.** `call-behind-a-link-outwaits-deadline`, `call-behind-a-rename-outwaits-deadline` and `call-behind-an-unlink-outwaits-deadline`.

**Attacked.** A call keeps its deadline behind an `unlink` that waits for the store, or for a lease. Behind an `rmdir` [it did not](call-behind-an-rmdir-outwaits-deadline.md), which has been fixed.
