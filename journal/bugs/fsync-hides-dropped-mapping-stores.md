# Writes were lost, and the next close, fsync or batch succeeded

**Found by** the first hunt, at ae38934.

**How it showed.** Stores through a mapping vanished at the quota or in an outage, and staged writes in a lapse with `--rejoin`. A later close, `sync FILE` or `tarn batch` reported success.

**Cause.** Nothing remembered a loss. A release only logged it. A refused page was reported to the kernel alone, which tells whoever next reads or closes
the file, and then fails that close without sending FLUSH, so that a batch never learnt of the handle.

**Fix.** `fs/src/losses.rs` records every loss. The writers' closes fail until an fsync has reported it, and so does the first fsync through a new descriptor.
A batch also answers for the handles that its members open. A loss changes the version that the kernel's pages are checked against, so they stop showing it.

The record holds 4,096 runs of inode numbers, and beyond that joins the nearest two. So it can fail an fsync for nothing, but cannot forget.
A release does not outlast an outage, since it has the file's turn, and other calls on the file would then wait without limit.

**Cost.** While a batch is running, each open for writing reads one of its caller's limits. Nothing says who stored to a mapping, so a refused page fails
the close of every descriptor that was open for writing.

**Test.** `fsync-hides-dropped-mapping-stores`, `rejoin-fsync-misses-lost-writes`, `mapped-store-error-swallowed`, `batch-misses-failed-writeback` and
`batch-succeeds-after-losing-mapped-stores`.

**Attacked.** Descriptors of each access mode were closed before and after pages were refused. The writer's close always failed, but [so did a reader's](readers-close-fails-for-refused-page.md).
