# A read through io_uring found the old end after a deferred close

**Found by** the first hunt, at ae38934.

**How it showed.** It returned 0 where `read` found more. Mappings and `sendfile` were out of date too, for about 100 ms.

**Cause.** `fuse_direct_IO` ends an asynchronous read at the kernel's size, which an alert raises. A deferred close waited for no alert.

**Fix.** Every writer's close waits for the alert, though a deferred one still does not wait for the store.

**Cost.** A deferred close of a file that is not private waits for a round, up to 16 ms, or about 2 s if another mount has stalled. Such closes still share their PUTs.
Files that the mount has just made are private, and a mount that is alone waits for nothing.

**Test.** `io-uring-read-false-end`. The checker no longer excuses old pages after a deferred close. The case's other half, on a mount that is cut off,
[has no fix](stale-pages-after-stall.md).

**Attacked.** Deferred closes of appends, and truncations to a larger size, against a reader whose mount was idle and had no pages. Every read at the old end found the new bytes.
