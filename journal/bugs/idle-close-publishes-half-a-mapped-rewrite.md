# A close answered for mapped pages that its descriptor could not have stored to

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 314d5e79.

**How it showed.** A program was rewriting a file through a mapping. Another, such as `touch`, opened the file for writing and closed it, and that committed half
of the rewrite. And if pages were refused, as beyond a quota, the close of every writable descriptor failed.

**Cause.** Written-back pages [counted for every handle that could write](mapped-close-other-descriptor.md).

**Fix.** They count for the handles that can have stored to them: those that are open for both reading and writing, and were so when the kernel last filled a page. Every such handle
bypasses the page cache, and for those `fuse_file_mmap` drops all the file's pages. So a store through a new mapping needs a fill after the open.

**Cost.** A counter, raised by each request that fills pages.

**Test.** `idle-close-publishes-half-a-mapped-rewrite`, `touch-publishes-half-a-mapped-rewrite` and `unmappable-close-fails-for-refused-page`. `close-skips-stores-to-cached-pages` guards the other side.

**Why no fix is possible** for an unused `O_RDWR` descriptor that was open during a fill (`close-beside-page-faults-publishes-half-a-rewrite`, `unused-writable-close-fails-for-refused-page`).
Suppose that it was mapped first, the other descriptor was mapped second and read the page in, and the store went through the first mapping. `fuse_file_mmap` sends no request, nor does a fault on a cached page,
and `fuse_link_write_file` has the page written back through the second. So the daemon gets the same requests as if the first had never been mapped, and after a `munmap` `/proc` shows nothing either.
A write-back does show that no handle has been mapped for the first time since the one that it comes through, but in these cases the unused one was open before that.
To spare that close would let it succeed without saving its stores.

**Attacked.** Pages were brought in by `read`, `sendfile`, `splice`, readahead, a synchronous write, `copy_file_range` and other mappings, before and after the open. The stores came from the opener, a child or a descriptor that had been through a socket, and were written back through another descriptor. All 180 closes, fsyncs and unlocks committed them, and `flock` and SQLite in four journal modes lost nothing.
