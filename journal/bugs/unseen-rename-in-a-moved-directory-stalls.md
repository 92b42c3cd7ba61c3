# Renames stalled for up to 14 s in a directory that another mount moved, under a daemon in a container

**How it showed.** Several threads were renaming files there. Each rename then took a second or more, the others queued behind it, and a few calls gave `ESTALE`.

**Cause.** A rename checks its directories while it holds the mount's rename lock, which [the move](dot-dot-is-old-parent.md) needs. `fuse_permission` sends the same GETATTR as before a `..`, so a daemon that cannot see the
caller let it through only after a long wait. The next rename then took the lock, and needed as long again.

**Fix.** If the directory's own lock is held too, the waiting call gets `ESTALE` after two tries, and so does every LOOKUP there until the node has moved (`fuse/src/namespace/contests.rs`). The kernel starts those calls again,
and they then wait without any lock. That is done once for each move. If it does not free the lock, calls are let through after the long wait, as before. The daemon now also sees from within a container whether its own threads are held up.

**Cost.** Such a rename waits about a tenth of a second. A call that the kernel does not start again, such as `bind` or `fstat`, can still get `ESTALE` if it meets that moment, and so can a rename that two moves in a row turn back.

**Test.** `unseen-rename-in-a-moved-directory-stalls`.
