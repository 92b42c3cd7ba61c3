# A redone commit moves an append whose reader has stalled too (open)

**Found by** a tester of stalls, attacking [an earlier fix](resumed-commit-moves-a-read-append.md).

**How it showed.** A mount stalled in a close that put another's record behind its own write. A third read the record where it was, and was then paused, cut off or killed. The close succeeded, and the record had moved.

**Cause.** A read is reported to an absent writer only when its mount writes, leaves or gives back the lease (`mount/uses.rs`). A mount that loses its leases reports nothing, and reads count as unknown only after a change of steward.

**Tried, and undone.** The steward tells every mount which keys a suspended one held (`ToMount::Unheard`). A mount that resumed took those inodes to have been read, and all inodes if it had missed such reports.
The case then held, also with a reader that was cut off or killed. But a mount holds far more than it has read: every directory that it has walked through, and the free keys around each lease.
That brought [a lapse over a log that nobody had read](two-stalls-lapse-over-a-log-that-nobody-read.md), and a new way for [`make` to miss an edit](make-misses-an-edit-behind-a-redated-output.md). A lapse loses unsaved work, which is worse than this bug.

**Not tried.** During an absence, a first read could wait until the steward has heard of it, as an open for writing does. That is exact, but costs such reads a round trip.

**Test.** `resumed-commit-moves-an-append-whose-reader-stalled`, which is expected to fail. If the reader does not stall, the close fails and the record stays.
