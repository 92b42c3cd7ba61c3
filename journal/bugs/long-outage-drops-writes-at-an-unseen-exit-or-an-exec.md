# A long outage dropped writes at an `exec`, a `dup2` or an unseen exit

**Found by** the author of [the fix for exits](long-outage-drops-an-exiting-programs-writes.md), as what that had left.

**How it showed.** A file was closed 8 s into an outage of 130 s, by `exec`, or by an exit under a daemon in another pid namespace. Its writes were thrown away, though the program and `tarn umount` succeeded.
So they were after `close_range`, and after `dup2`, with which a shell ends a redirection.

**Cause.** A failed FLUSH counted as a report of the loss unless its thread was seen to be exiting. But only `close` passes that error on.

**Fix.** It counts only if its thread is seen to be in `close` (`Thread::will_hear_of_flush`). In any other case the release keeps the writes until the outage is over.
A look at a thread's call blocks during `exec`, so the daemon first reads from `status` whether the thread has any code mapped. It has none while an exit or `exec` closes its files.

Writes whose commit has once failed never replace another mount's later bytes (`fs/src/merge.rs`). If they would, they are refused, and the log and the file's next `fsync` on that mount say so.

**Cost.** If the daemon cannot inspect the call, or it is a 32-bit program's, the writes of a `close` that gave `EIO` can be committed after the outage, as those of one that timed out waiting for the store always could.
A program that repeats such an append then has its record twice, and bytes that replace nothing can land in a file that another mount has rewritten meanwhile. The writes stay in memory until then. A failed close reads `/proc` three times.

**Test.** `long-outage-drops-writes-at-an-unseen-exit-or-an-exec`, `long-outage-drops-writes-at-a-dup2`, and for the other mount's bytes, `unseen-failed-close-replaces-later-writes`.

**Attacked.** The first two cases fail on 9335c3d8 and hold now. Of 54 pairs of a change whose unseen `close` failed and another mount's later change, none overwrote the bytes that the later one wrote, but 28 still
[changed the file](unseen-failed-close-is-committed-much-later.md), against none on 9335c3d8. Twelve kinds of call on such a file kept their deadline in an outage. In a cut from the store alone, the kept writes
[fail the mount's other closes](kept-writes-without-a-store-fail-other-closes.md). Both are regressions, but each follows an error that was reported, where the old loss was silent.
