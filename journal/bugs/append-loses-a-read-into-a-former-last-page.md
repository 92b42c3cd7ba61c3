# An append lost a read into a former last page

**Found by** a tester of the kernel's pages. [The fix for zeros after a mount's own append](own-append-shows-zeros.md) caused it, and no release has it.

**How it showed.** A program mapped a short file, wrote far beyond its end, appended, and read into the mapping with io_uring. The read and `msync` succeeded, but the bytes were gone.

**Cause.** An append counted as reaching every page that had ever been given out with padding. So it dropped one that the file had long outgrown, and [a dropped buffer loses its bytes](read-into-mapping-lost.md).

**Fix.** It reaches only from the page in which the file's staged appends begin, or from the kernel's offset if that is lower. No zeros can return by that:

- A page that was padded at the end before an *earlier* staged append is still in reach, since the start does not move until the commit. That changes the version, which drops every page.
- The file can end lower than this mount last saw only after another mount's truncation. The version then differs from that of the pages, so they all go before a reply shows a larger size.

The kernel's offset alone would not do, since it can lie beyond the true end. Nor would a `stat`, which needs a lease at every append.

**Tests.** `append-loses-a-read-into-a-former-last-page`. `own-append-shows-zeros` still holds.
