# Under a daemon in a container, other mounts overtook the close of a direct descriptor

**Found by** the author of [the fix for io_uring's direct descriptors](io-uring-direct-close-saves-nothing.md), which left it open.

**How it showed.** A program wrote and closed a file through a direct descriptor, and another mount then saw the old size.

**Cause.** Such a close sends no FLUSH, so its commit must be [announced as late](last-unmapping-commits-late.md). That was done only if the daemon saw io_uring open the file.

**Fix.** It is done for every writable open that cannot be inspected (`may_skip_close` in `adapter/handles.rs`). The requests themselves do not show whether io_uring has sent them.

**Cost.** It falls on every daemon that cannot inspect its callers: in a container, or without the right to trace them. Each commit takes a round trip and a message to each mount. While a file has uncommitted writes,
other mounts' calls on it ask the writer first. These are medians of two runs on one overloaded machine, with a store of 5 ms. They overstate the cost, since the first column is a release build's and the second a debug build's.

| | Before | After |
| --- | --- | --- |
| Create, write and close | 9.8 to 11.9 ms | 12.2 to 13.9 ms |
| `write` and `fsync` | 7.5 to 7.8 ms | 9.0 to 9.7 ms |
| Another mount's `stat` of a file with uncommitted writes | 0.13 to 0.15 ms | 0.30 to 0.37 ms |
| Its `read` | 0.04 ms | 0.2 ms, and up to 0.9 ms beside a busy writer |
| Its `stat`, if the writer has just stalled | under 1 ms | 3.0 s, and 4.0 s for four writers |

Between machines, each of the first four pays the network's round trips as well. The 3.0 s is more than is promised (`stalled-late-commit-outwaits-the-bound`, which is expected to fail).
Such a call also has a stalled writer suspended, which might otherwise have gone unnoticed. The fix is kept, since the old bug gave wrong answers with no fault at all.

[A release that cannot reach the store](late-commit-without-a-store-holds-up-other-mounts.md) can now hold other mounts up under such a daemon too, if it has writes to commit. An ordinary close leaves it none, unless that fails.
In one try, a writer was killed on a mount that was cut off from the store, and another mount's `stat` of its file never waited in the next 95 s.

**Test.** `unseen-direct-close-is-overtaken`. The checker's `containers` and `contained-logs` pass, and their longest waits are as before.

**Attacked.** The case fails on 9335c3d8. Nine kinds of writer ran in containers on both builds, beside readers and writers on a healthy mount. Pauses, cuts from peers, kills, the steward's stall or death, an outage of 60 s,
and cuts of 20 s from the store brought no new error or lapse, only waits of 2 s. Without faults, a `read` of a file that is being written went from 0.02 to 0.14 ms, `write` and `fsync` gained up to 0.9 ms, and creates and SQLite were as before.
But [a longer cut from the store fails other mounts' calls](unseen-failed-close-holds-up-other-mounts.md), and [several stalls add up](unseen-stalled-writers-are-awaited-in-turn.md). Both are regressions.
