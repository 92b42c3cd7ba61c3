# A read into a mapping was lost after a write beyond the mapping's last page

**Found by** a tester of the kernel's pages. [The fix for zeros after a mount's own append](own-append-shows-zeros.md) caused it, and no release has it.

**How it showed.** A program mapped a short file, wrote far beyond its end, and read those bytes into the mapping with io_uring, or untraced. The read and `msync` succeeded, but the bytes reached neither the mapping nor the file.

**Cause.** That fix dropped a padded page after *any* write, once the file had grown, and did so in a direct READ as well. The page was that READ's own buffer, and [a dropped buffer loses its bytes](read-into-mapping-lost.md).

**Fix.** The page is dropped only if the last write was an append or reached it, in which case the kernel drops that page too. A READ no longer does it at all. Only a reply that carries the size needs to.

**Cost.** None.

**Test.** `read-into-a-padded-page-is-lost`. `own-append-shows-zeros` still holds.
