# `ftruncate` and `fallocate` waited beyond their deadline (open)

**Found by** a tester of the promises, in a run of `flags`.

**How it showed.** On a mount that was cut off for 50 s, an `ftruncate` took 50.5 s and an `fallocate` 46.4 s. In a longer cut the former takes 80 s. An outage does the same, and no mapping or second program is needed.

**Cause.** Before either call the kernel asks for the file's `security.capability`. That GETXATTR fails after 40 s, which the kernel ignores. The call's own request comes from the same thread,
so `requests/queues.rs` takes it for a new call, with a fresh deadline. The daemon's metrics show 40 s in `xattr` and then 6.4 s in `write`.

**Test.** `truncation-outwaits-deadline`, which is expected to fail. It holds if the cut lasts 20 s.
