# In an outage, a call that is queued behind a link of its file waits for 80 s

**Found by** a tester of names, directories and stalls, attacking [an earlier fix](create-behind-a-swap-outwaits-deadline.md). It came with the wait for [links that are made anew](make-misses-old-times-put-in-place.md).

**How it showed.** A `link` to a name that had just been removed was waiting for the store when its mount was cut off for 90 s. An `fchmod` of that file waited for 80 s. One behind a rename that waits for the store is late too, as it was before links waited.

**Cause.** Those calls hold the file's lock, but their requests name its directory. So `may_have_awaited` (`fuse/src/requests/queues.rs`) does not see that the next request on the file was queued behind them.

**Test.** `call-behind-a-link-outwaits-deadline`. It holds if the link has a new name, and so does not wait.
