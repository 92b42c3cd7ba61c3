# A directory that another mount had moved kept its old parent, and left its locks and watches behind

**How it showed.** For a process inside it, `..` led to the old parent for ever. By the new name, a second process got its exclusive `flock`,
and a watch on it missed what its own mount did there. The same went for every directory below it.

**Cause.** The kernel was shown [a new node](../a-node-for-each-place.md) at the new name, and kept the old one, with its locks and watches, where it was.

**Fix.** The daemon has the kernel move the node, by a lookup of its own, which it can repeat until the kernel gets the locks (`fuse/src/namespace/moves.rs`).
So no program's call can meet that `ESTALE`. It does so when a program looks the new name up, and before it answers a GETATTR of a directory that the kernel has
in the wrong parent, since one comes before every `..` (`parents.rs`). If that parent cannot be reached, as when it has been removed too, the call gives `ESTALE`.
A rename is let through when the locks are taken, since they may be its own. The replay for inotify raises the events of a move that has been followed already.

**Cost.** The first call after a move waits for two to four calls of the daemon's own, and for the parents' locks. A call from inside also lists the new parent, to find the name.
A contended rename of a directory waits some 20 ms for each end, or half a second under a daemon that cannot see its callers.

**Still open.** A lookup holds the new parent's lock, so it cannot wait for ever. After 2 s, or once the lock seems to be its own, it gets a new node as before.
If a program then uses that, the locks and watches stay behind, though `..` is right (`busy-parent-leaves-a-lock-behind`).

**Test.** `dot-dot-is-old-parent`, `directory-lock-has-two-holders-after-a-move`, `inotify-watch-left-behind`, `moved-directory-keeps-its-place` and `dot-dot-among-busy-parents`.
