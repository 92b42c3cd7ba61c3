# A copy dropped a store beside its range

**Found by** a tester of the clients.

**How it showed.** One thread fills a file's body with `copy_file_range` while another stores its header through a mapping. `msync`, `fsync` and `close` succeed, and the header is zeros.

**Cause.** After a COPY_FILE_RANGE the kernel drops the target's pages, whole, even if they are dirty. The daemon left the copy to the kernel only if the target had been faulted in before it began.

**Fix.** Only bytes that share the copy's first or last page are at risk, since a store inside its range may count as overwritten. Such a copy is left to the kernel if any descriptor could be mapped for writing. An open that would give one waits for the file's lock, which the copy holds until those pages have gone.

Leaving every unaligned copy to the kernel was rejected: `cat a b > c` would no longer read each source from one commit.

**Cost.** An unaligned copy into a file that is open for both reading and writing behaves like `splice`, as one into a mapped file did. Such an open can wait for a copy.

**Test.** `copy-drops-a-store-beside-its-range`.
