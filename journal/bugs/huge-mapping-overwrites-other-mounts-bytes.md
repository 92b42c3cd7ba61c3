# In a very large mapping, a page was written back whole

**Found by** a developer who was working on related bugs, and first recorded in 665900a5.

**How it showed.** After 2.5 GiB of a mapping had been read, a store to one more page put back the byte next to it, which another mount had written and synced.

**Cause.** [Twins](mapping-overwrites-other-mounts-bytes.md) were kept for as long as their file was open, since the kernel does not say when it lets go of a page. Once their
room was full, no further page had one.

**Fix.** At 1.5 GiB of pages, the daemon has the kernel drop the pages of every file that could be mapped for writing, and forgets the twins from before that. There is room for
another 512 MiB of pages meanwhile.

**Cost.** Programs that use over 1.5 GiB of pages of files that are open for both reading and writing must read them again, from the daemon's caches. Each such drop
can also meet [a direct read into a mapping](direct-read-into-mapping-lost.md).

**Test.** `huge-mapping-overwrites-other-mounts-bytes`.

**Attacked.** No store was lost while the pages of 110 files were dropped again and again. But they [should not have been dropped](many-small-mappings-lose-their-pages.md).
