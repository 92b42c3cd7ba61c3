# In an outage, a create that had been queued for its directory waited for 40 s more

**Found by** [the promise check](../promise-checks.md).

**How it showed.** On a mount that was cut off for 50 s, an `open` with `O_CREAT` waited for 49.9 s.

**Cause.** It was queued in the kernel behind another call's lock on the directory. When it got that lock, its check of permissions [shared that call's deadline](calls-wait-beyond-40-s.md), and failed.
But the kernel then goes on to look the name up (`lookup_open` in `fs/namei.c`), and that request was taken for a new call's, unless another thread's failure was still fresh.

**Fix.** A lookup in a directory whose attributes the same thread has just failed to get belongs to the same call (`fuse/src/requests/queues.rs`). A new call would have had to get those first.

**Cost.** None.

**Test.** `create-behind-a-swap-outwaits-deadline`. The check's run had a `stat` in the place of the rename, and was not repeated.

**Attacked.** A create behind a `symlink` or a `link` that waits keeps its deadline too. A call on the file that is being linked or renamed [did not](call-behind-a-link-outwaits-deadline.md).
