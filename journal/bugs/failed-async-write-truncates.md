# A failed asynchronous write cut off other mounts' appends

**Found by** the first hunt, at ae38934.

**How it showed.** A write through io_uring failed with `EDQUOT`, and its close then removed what another mount had appended and closed.

**Cause.** After a failed asynchronous write the kernel truncates the file to the size that it knows, with the very request that
`ftruncate` sends. That size can be as old as the open.

**Fix.** A request for a size that the kernel may have had is carried out only if its thread is seen to be in `ftruncate`. Otherwise it
changes nothing but the times, and if the file has another size it fails with `EINTR`, which the kernel ignores. The daemon then
refreshes the kernel's size, so a program that did mean it succeeds when it tries again.

**Cost.** An `ftruncate` that cannot be inspected fails once, if it asks for just the size that its own mount last saw, and another mount has changed that.

**Test.** `failed-async-write-truncates` and `unseen-callers-meet-no-needless-errors`.

**Attacked.** Random writes, truncations, `fallocate`s and other mounts' appends, under daemons that can and cannot inspect, found [needless errors](unseen-truncation-is-refused.md), now mended. 32-bit calls then met none.
