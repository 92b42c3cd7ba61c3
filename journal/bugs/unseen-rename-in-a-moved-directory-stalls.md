# Calls stalled for up to 15 s in a directory that another mount moved during a rename there

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in eab80db1.

**How it showed.** Under a daemon in a container, each rename there took a second or more, the others queued behind it, and a few calls gave `ESTALE`. Under any daemon, a `mkdir` or `unlink` beside a rename took 8 s or more.

**Cause.** [The move](dot-dot-is-old-parent.md) needs the mount's rename lock. A rename checks its directories while it holds that, and `fuse_permission` sends the same GETATTR as before a `..`. So a daemon that cannot see the
caller let it through only after a long wait, and the next rename needed as long again. A `mkdir` checks under the directory's lock, for which a rename could be waiting with the other.

**Fix.** If the directory's own lock is held, a waiting call that may hold it gets `ESTALE` after two tries (`fuse/src/namespace/contests.rs`). So does the check that follows each LOOKUP there, until the node has moved. The kernel starts those calls again,
and they then wait without any lock. That is done once for each move. If it does not free the lock, calls wait as before. The daemon now also sees from within a container whether its own threads are held up.

**Tried first.** Failing the LOOKUP itself failed every queued `mkdir`, which the kernel does not start again for that.

**Cost.** Such a call waits about a tenth of a second. Under a daemon that cannot see its callers, a `bind` or `fstat` can still get `ESTALE` if it meets that moment. Under any, so can a call that two moves in a row turn back.

**Still open.** `unseen-rename-in-a-moved-directory-stalls` held in 12 runs of 12, but then in only 3 of 12 on an overloaded machine, so it stays listed. The likely causes are a second move before a rename
that was turned back has ended, and one that comes again so late that it is taken for the next. Callers that cannot be seen cannot be told apart.

**Test.** `mkdir-beside-a-rename-in-a-moved-directory-stalls`.

**Attacked.** Up to ten processes made, renamed and listed names in a directory that another mount moved, exchanged and filled two to five times a second, also with watches: under an ordinary daemon, one in a container, and one
that could neither open nodes by number nor read stacks. No call ran twice. The longest wait fell from 16 s and more to 0.7 s, except behind [a `bind`](moved-directory-stalls-a-create-behind-a-rename.md). In a container, one `bind` and one `fstat` gave `ESTALE`. The latter is open (`unseen-fstat-fails-in-a-moved-directory`), and was so before this fix. Its request is the same as the rename's, and to let both through would give the old parent as `..`.

**Why that `fstat` stays.** Three calls send the same GETATTR from a caller that cannot be seen: the `fstat`, a path that is about to follow `..`, and a rename that holds the lock which the move needs.
Until one is answered, nothing shows which is which, and the move cannot be made. Success is a wrong answer for the second, and an error fails the first. So one of them must suffer, and an error is the lesser harm.
To undo the turning back would not help: with two calls waiting, the daemon before it also failed whichever had come first, and stalled the directory for up to 15 s.
