# A refused open emptied a file with unsaved writes

**Found by** a tester.

**How it showed.** A program was appending to a saved log when Landlock refused an `open` of it with `O_TRUNC`. The writer's `fsync` and `close` succeeded, and the log was empty on every mount.

**Cause.** The OPEN's truncation replaced the staged writes, whose handle then had a share in it. So the RELEASE did not [take it back](refused-open-empties-the-file.md).

**Fix.** Such an OPEN first commits what is staged, unless that is a rewrite. With only that, 1 log of 200 was still emptied. Several threads read requests, so an FSYNC can overtake the RELEASE. A write, an `fsync` or a close that finds another handle's truncation now waits, for up to 250 ms, until the releases ahead of it have begun.

**What is left.** Half a rewrite must not be committed, so a refused open still takes its bytes (`refused-open-empties-a-file-that-is-being-rewritten`). From reading the code, the truncation also stays if a write or a commit comes between the OPEN and its RELEASE, or if the volume has no room for the first commit. Doing without `FUSE_ATOMIC_O_TRUNC` has not been tried.

**Cost.** An `open` with `O_TRUNC` waits for the commit of other descriptors' writes, and gives `EIO` if an outage prevents that. Each write looks its handle up once more. Neither was measured.

**Tests.** `refused-open-empties-a-file-with-unsaved-writes` and `fsync-overtakes-a-refused-opens-release`.

**Since then.** This fix has been deleted, and what it left is mended: nothing is emptied [until the kernel has granted the open](../truncating-opens.md).
Only the commit before a granted open [stays](earlier-writers-close-publishes-a-rewrite-empty.md).
