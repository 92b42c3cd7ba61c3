# In an outage, calls failed after 30 s, after 120 s, or never

**Found by** the first hunt, at ae38934.

**How it showed.** The Nth `fsync` of one file waited N times 40 s, and a cold `sendfile` waited twice. A cold `read` failed after 30 s.
An unlock, or the close of a locked file, waited for the whole outage and could not be killed.

**Cause.** The deadline belonged to each wait, and not to the call. Reads had the store's own patience. An unlock must not be given up, so it was retried inside its call.

**Fix.** A call has one deadline (`coordination/src/mount/patience.rs`): once some wait has run out, and until a read lease comes back, a call that is 40 s old waits no more.
A request that the kernel may have queued behind one that has just failed shares that one's deadline (`fuse/src/requests/queues.rs`). Page faults and write-backs never do,
since their failure kills a program or loses its stores. Reads have 40 s, and so has a read-only mount's wait for the batches that it carries.
A close that runs out of time keeps its lock and fails. A task repeats it after the outage, sparing what the owner has locked again, and the file's release waits for that task.
An unlock also used to go ahead after 40 s with its mount's changes unstored, if the store took the head's writes but not the lanes'. It now counts that as an outage.

**Not chosen.** Failing every call at once from the 40th second on. A close in the 45th second of an outage of 50 would then lose writes that it now saves.

**Cost.** A call that only happens to arrive within half a second of such a failure, on the same file or on a path, fails at once. A close of a locked file fails with `EIO` in an outage
of over 40 s, where it used to hang and then succeed. Each request reads the clock once more.

**Test.** `calls-wait-beyond-40-s`, `cold-read-gives-up-after-30-s`, `locked-close-outwaits-deadline`, `unlock-goes-on-after-outage` and `unlock-goes-ahead-with-changes-unstored`.

**Attacked.** Four things had got worse, and are mended: [a failed unlock freed a lock that SQLite relied on](failed-unlock-frees-a-lock-in-use.md), so explicit unlocks wait again; [a script's commands, and a long wait for a lock, failed early](one-timeout-fails-all-later-calls.md);
and [an unlock went ahead of its packs](unlock-goes-ahead-with-packs-unstored.md). Locks of all three kinds were freed after an unlock or an exit in an outage, also with a `SIGTERM` or a lapse. SQLite on two mounts lost nothing in an outage of 50 s, and queued renames and `mkdir`s failed after 40 s.

**Changed tests.** Read by somebody else, `unlock-goes-ahead-with-changes-unstored` is as strict: it looks at the lock after 46 s, where it did after about 43, and still fails without the fix.
`unlock-goes-on-after-outage` is as strict about locks, bytes and `close`, but not about an explicit unlock's deadline. It now demands that the unlock waits, and the deadline is left to `unlock-outwaits-deadline`, which is open.
