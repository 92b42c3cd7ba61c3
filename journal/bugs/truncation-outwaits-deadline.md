# `ftruncate` and `fallocate` waited beyond their deadline

**Found by** a tester of the promises, in a run of `flags`.

**How it showed.** On a mount that was cut off for 50 s, an `ftruncate` took 50.5 s and an `fallocate` 46.4 s. In a longer cut the former takes 80 s. An outage does the same, and no mapping or second program is needed.

**Cause.** Before either call the kernel asks for the file's `security.capability`. That GETXATTR fails after 40 s, which the kernel ignores. The call's own request comes from the same thread,
so `requests/queues.rs` took it for a new call, with a fresh deadline. The daemon's metrics show 40 s in `xattr` and then 6.4 s in `write`.

**Fix.** A change of a file that follows its thread's failed GETXATTR of that name shares the deadline (`goes_on`). `fchown` and `copy_file_range` had the same fault.
The rule covers `write` too, for which the kernel asks only until it has learnt that there are no capabilities. An `open` with `O_TRUNC` fails at its first request.

**Cost.** A program that asks for that attribute itself, times out, and changes the file within half a second, does not get a second 40 s.

**Test.** `truncation-outwaits-deadline`, which now makes all six calls, and `synchronous-write-outwaits-deadline`, which fails without the rule for `write`.

**Attacked.** A hole, a write with `O_SYNC`, and `ftruncate`, `fchown` and `fallocate` of a set-id file now end after 40 s, against 46 to 48 s before. `fchmod`, `splice` and `sendfile` kept the deadline too.
A copy from one file to another [needed a fix of its own](copy-between-files-outwaits-deadline.md).
