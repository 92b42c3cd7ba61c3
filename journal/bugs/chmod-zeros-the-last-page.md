# A `chmod` put zeros into the last page of a file that another mount was growing

**Found by** a developer who was working on related bugs, and first recorded in ea6a997b.

**How it showed.** `sendfile` sent zeros that the file never held, after a few thousand appends beside a loop of `fchmod` (`sendfile-zeros-in-last-page`).

**Cause.** `fuse_do_setattr` takes any size in its reply that is not the kernel's for a truncation, and zeros part of a page in place. The daemon computed that reply, and
then let the kernel take a later size, from a lookup or from the very call of its own that was to prevent the zeros.

**Fix.** The kernel has exactly the reply's size when it takes the reply. If a larger one was told meanwhile, the reply is computed again. After that, the kernel is made to discard
replies with a larger size until it has taken this one, and a smaller size of its own is raised by [a notification](waiting-fallocate-hides-new-size.md), which cannot deadlock.

**Cost.** None. The wait of a quarter of a second, where the call of our own deadlocked, has gone.

**Why no fix is possible** for the rest. `filemap_splice_read` takes its pages, and then reads the size without locking them. A caller that is held up in between still has the old
last page, padded with zeros, after it has been dropped. So that page would have to be filled before the size rises, but `fuse_notify_store` raises the size first, and nothing tells when the
caller has let go. Later kernels splice from a direct handle without pages, which ends it. In Linux 7.3, `fuse_splice_read` still calls `filemap_splice_read` for every handle that is not passed through to another file.

**Test.** `chmod-zeros-the-last-page` shows it every time. `kernel_cache/pages.rs` allows no zeros to a reader that cannot have the padded page. `sendfile-zeros-in-last-page` is expected to fail, rarely.

**Attacked.** 850 synced appends, each followed by a `sendfile` on another mount, beside loops of `futimens` and `fchown` there. No zeros, and no old size.

**Seen since.** [Zeros in the *new* last page](late-chmod-zeros-the-new-last-page.md).
