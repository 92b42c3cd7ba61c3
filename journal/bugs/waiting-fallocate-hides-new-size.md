# A `fallocate` that was held up kept the kernel at an old size

**Found by** a developer who was working on related bugs, and first recorded in ad0c1648.

**How it showed.** While a `fallocate` waited for an upload, `sendfile` on its mount stopped at the size from before another mount's close.

**Cause.** The kernel takes no size from a reply while a call may be changing it, and a close waits for an alert for only a few seconds. An alert that waited for
a lease or for any other held call had the same effect, on the pages too.

**Fix.** If an alert has not been heeded within 300 ms, the file's pages are revoked, and its size is raised by a STORE notification, which needs no lock of the
inode's. One of no bytes raises nothing (`fuse_write_update_attr`), and real bytes would overwrite a mapping's stores. So it offers bytes from an address that
cannot be read: `fuse_notify_store` takes the size first, and then fails. A reply that sets the size waits until such a notification has arrived.

**Cost.** None, except that those pages are read again.

**Test.** `waiting-fallocate-hides-new-size`.

**Attacked.** The source of kernels that store by page, as 6.6 does, takes the size first too, and marks no page up to date after an error. A file grew and shrank through repeated outages, beside `fchown` and `sendfile`.
A daemon with another namespace's `/proc` [deadlocked](contained-mount-hangs-on-a-grown-file.md).
