# Anybody could clear set-id bits with a 32-bit `chown`

**Found by** the first hunt, at ae38934.

**How it showed.** A 32-bit program's `chown(path, -1, -1)` cleared the set-user-id bit of root's file. A local disk gives `EPERM`.

**Cause.** The kernel sends the same empty SETATTR for that call as ahead of a write. The daemon told them apart by the number of the
caller's system call, and took every number that it did not know for a write.

**Fix.** That request no longer clears anything for a caller who may not change the mode. The write or `fallocate` that follows clears the
bits itself. The guess now decides only the error: it is `EPERM` unless the file is open for writing on this mount and the call's number is unknown.

**Cost.** None.

**Test.** `anybody-clears-set-uid-by-32-bit-chown`, and `posix/access.rs` for the writes.

**Attacked.** With the 16-bit and 32-bit `fchown`, on a file that was open for writing. A stranger got success in place of `EPERM`, as said above, and no bit was cleared.
