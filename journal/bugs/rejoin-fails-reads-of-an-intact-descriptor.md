# After a rejoin, an intact descriptor could not read

**Found by** a review of the design, at f13bc70f.

**How it showed.** Reads of a synced file gave `EIO` until an fsync.

**Cause.** Only requests that change or sync a file resumed its old handles.

**Fix.** So do reads, seeks and the source of a copy (`fuse/src/dispatch/rejoined.rs`).

**Cost.** Each read asks whether its mount has ever rejoined, under a shared lock.

**Test.** `rejoin-fails-reads-of-an-intact-descriptor`, and `a_descriptor_that_has_lost_nothing_works_for_every_call`.
