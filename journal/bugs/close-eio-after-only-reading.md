# On a lapsing mount, the close of a file that was only read failed

**Found by** the first hunt, at ae38934.

**How it showed.** `close` gave `EIO` for files that had lost nothing: any that was closed while the lapse was being decided, and ever after any that had just been locked, or changed by another mount.

**Cause.** A wait for the store failed whenever the mount's writer id changed. And every inode with a key in the outbox counted as lost, even if the key was a lock's, or in another mount's batch that was only being carried.

**Fix.** Locks are no loss to a file. The close of a read-only descriptor fails only if the lapse has taken a change that its own mount had made to that file (`Mount::settle_own`).
That of a writable one answers for other mounts' changes too, so if it has written nothing it looks again after the lapse.

**Cost.** None.

**Test.** `close-eio-after-only-reading` and `close-eio-for-a-change-that-was-only-carried`.

**Attacked.** Closes were kept waiting through a lapse that took a `chmod`, the making of a file, or a write. Those of the files concerned failed, even if read-only, and that of an untouched file succeeded. The fix had let an unmount succeed after a lost unlock, which `an_unmount_fails_if_a_lapse_has_taken_an_unlock` now guards against.
