# Many stores hide another mount's write (open)

**Found by** a developer who was timing [the holding of pages](direct-read-into-mapping-lost.md). It is older than that.

**How it showed.** A mount was cut off with 40 MiB of a mapping dirty. Another wrote the byte after those and closed the file, and the mapping still showed the old one.

**Cause.** The kernel drops pages in order, and waits for each dirty one to be written back. A revocation has 200 ms, which is enough for some thousands.

**Tried.** With a `sync_file_range` of the daemon's own, adjacent dirty pages come together, and those 40 MiB were in time. Scattered pages still take a request each.
To drop stretches of the file side by side would get the clean pages away sooner, but not a dirty one that lacks the other mount's bytes. That was not built.

**Test.** `many-stores-hide-another-mounts-write`, which is expected to fail.
