# A mapping's record can mix with another mount's (open)

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in bf66863b.

**How it showed.** A mapping stored `mmmm` over `m.m.`, and another mount wrote and synced `wwww` there, with no lock between them. The file
ended as `wmwm`. When pages were written back whole, it ended as `mmmm`.

**Cause.** Since [only changed bytes count as stores](mapping-overwrites-other-mounts-bytes.md), the first and third bytes were none.

**Why no fix is possible.** The kernel marks a page dirty at its first store (`fuse_page_mkwrite` in `fs/fuse/file.c`, which sends no request), sees no later one, and sends only the page. So a program that stores only the second and fourth
bytes causes the same requests, and for it `wmwm` is right. Each other answer breaks a promise for one of the two programs:

- `mmmm` destroys two synced bytes of the other mount's, in a range that the second program never wrote. That is `mapping-overwrites-other-mounts-bytes` again, in which disjoint writes were enough.
- `wwww` would follow from letting stores give way to whatever another mount has committed since their page was read. A local disk gives that here. But the later commit is to win, and after
  a deferred close or a stall the stores may really be the later ones, so `msync` would confirm stores that it had dropped.
- An error would throw away the stores of any two mounts that update one counter or header without a lock, where either value would do.

The rule stays. Every byte of `wmwm` is one that a program wrote there, and it takes two mounts that write the same bytes at once. Stores are not atomic on a local disk either.

**Cost.** None.

**Test.** `same-stores-mix-with-other-mounts-write`, which is expected to fail.
