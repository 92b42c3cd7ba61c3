# Under a daemon that could not see it, root's `mkdir`, `rmdir` and `link` lost races with a `chown`

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 83f21101.

**How it showed.** Another mount kept changing the owner of the directory, or of the file to be linked. Over a third of root's calls gave `ESTALE`.

**Cause.** An inode was [kept for a call's second try](unseen-root-loses-races.md) only if the call set its attributes. And a second try that needed any other lease, such as a name's,
queued for it behind the very `chown` that was waiting for the pin. It then ran 300 ms later, just after that `chown`.

**Fix.** Whatever inode a call is sent back over is kept. For a change of its names a directory needs only a shared lease, so other mounts go on reading it and making names in it (`fuse/src/permissions.rs`).
An operation that needs a reserved key treats the reservation as its own pin, and so asks only for the rest, ahead of the queue (`State::ask_for`).

**Cost.** A request to the steward for each such call that is sent back. If no second try comes, another mount's change of the directory's attributes, or its look at the linked file, waits about 300 ms.
No format or protocol changed.

**Test.** `unseen-root-cannot-make-names-in-a-contested-directory`.

**Attacked.** The simulator passed 2,000 seeds (from 770000), and the same again when it was made to reserve before about a third of its changes of names and modes. Two containers linked and moved names in opposite
directions under a third mount's `chown`, through a pause, a cut, a lapse, an unmount and the steward's death. No other mount waited over 1.8 s. The call that such a fault interrupts can give `ESTALE`.
So did [a call with two contested inodes](unseen-root-cannot-move-between-contested-directories.md), which has been fixed.
