# A child's read into an inherited mapping was lost

**Found by** an independent hunt through e47d27c6. An earlier tester's case showed the same, and was dropped.

**How it showed.** A forked child read from another FUSE filesystem into its parent's mapping, and the file was mapped again meanwhile. The read and `fsync` succeeded, and the file had zeros.

**Cause.** The daemon looked for such reads only in the opener, and in those who had faulted a page in. A child's faults on cached pages send no request.

**Fix.** It also looks in every process whose stack begins where one of theirs does, as a `fork` leaves it and an `exec` does not (`linux/src/threads/kin.rs`). That `fsync` now gives `EIO`, as the parent's would have. This is a refusal: the bytes are still not saved.

Descendants would have been simpler to find, but miss an orphan. `maps` would be exact, but waits for a lock that the reader may hold while it waits for the write-back.
A look reads the last id that the kernel has given out, and tries only those since the mapper's own, or since the last look. If that was over 10 s ago the ids may have come round, so it goes by a list of all processes, which is kept for 10 s.

At first a child's read with a buffer that could not be seen made every page suspect, as the mapper's own does. A tester's worker, which only read into ordinary memory, then failed its parent's `fsync` (`forked-workers-plain-read-fails-its-parents-fsync`). So a child's read counts only where its buffer is seen.

**What is left.** A child's read that is running, or in flight through AIO. And an heir knows only the mappers that fault a page in under it.

**Test.** `childs-read-into-an-inherited-mapping-is-lost`, with a child and two orphans.
