# A directory that another mount had moved kept its old parent, and left its locks and watches behind

**Found by** the first hunt, at ae38934.

**How it showed.** For a process inside it, `..` led to the old parent for ever. By the new name, a second process got its exclusive `flock`,
and a watch on it missed what its own mount did there. The same went for every directory below it.

**Cause.** The kernel was shown [a new node](../a-node-for-each-place.md) at the new name, and kept the old one, with its locks and watches, where it was.

**Fix.** The daemon has the kernel move the node, by a lookup of its own, which it can repeat until the kernel gets the locks (`fuse/src/namespace/moves.rs`).
So no program's call can meet that `ESTALE`. It does so when a program looks the new name up, and before it answers a GETATTR of a directory that the kernel has
in the wrong parent, since one comes before every `..` (`parents.rs`). If that parent cannot be reached, [`..` gives `ESTALE`](unreachable-parent-stops-all-work.md).
A rename is let through when the locks are taken, since they may be its own. The replay for inotify raises the events of a move that has been followed already.

**Cost.** The first call after a move waits for two to four calls of the daemon's own, and for the parents' locks. A call from inside also lists the new parent, to find the name.
A contended rename of a directory waits some 20 ms for each end, or half a second under a daemon that cannot see its callers.

**Still open.** A lookup holds the new parent's lock, so it cannot wait for ever. After 2 s, or once the lock seems to be its own, it gets a new node as before.
If a program then uses that, the locks and watches stay behind, though `..` is right. For locks that is [mended since](busy-parent-leaves-a-lock-behind.md).

**Why the lookup cannot do better.** `__d_unalias` in `fs/dcache.c` only tries the old parent's lock, and `__down_read_trylock` in `kernel/locking/rwsem.c` fails while anybody holds it exclusively or is queued for it.
`fuse_dir_fsync` takes it before it sends any request, so the daemon cannot hold such calls back. Only a rename waits for that lock, but it needs the new parent's too, which the waiting lookup has.
So the lookup could only wait for as long as programs keep the old parent busy, with every change in the new parent stalled behind it, or fail.
A call that is queued for the new parent's lock also keeps the daemon's lookup out, so a directory that is moved again and again beside busy programs loses its lock within about a hundred moves
(`repeated-moves-leave-a-lock-behind`). `ESTALE` would have the program let go and try again, but uses up the one restart that the kernel allows. It is now used where the directory is open.

**Test.** `dot-dot-is-old-parent`, `directory-lock-has-two-holders-after-a-move`, `inotify-watch-left-behind`, `moved-directory-keeps-its-place` and `dot-dot-among-busy-parents`.

**Attacked.** Eight processes made, renamed and removed names, and ran `find` and `rm -rf`, in five directories that another mount moved, exchanged and nested ten times a second: under a daemon with root, one in a container and one
without rights, and with watches, SIGTERM, SIGKILL, a detached mount and a stalled one. Nothing deadlocked, and `..` ended up right. That and single moves showed [a made-up name in `getcwd`](getcwd-shows-a-made-up-name.md) and
[a directory in which nothing worked](unreachable-parent-stops-all-work.md). Under a daemon that cannot inspect its callers, renames queued behind each other for up to 14 s, and a few calls gave `ESTALE`
(`unseen-rename-in-a-moved-directory-stalls`). That is [mended in part](unseen-rename-in-a-moved-directory-stalls.md).
