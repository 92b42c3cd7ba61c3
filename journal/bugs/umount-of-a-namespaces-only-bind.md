# In another mount namespace, `tarn umount` stopped a daemon whose own mount was in use

**Found by** a developer who was working on related bugs, and first recorded in 93d07b0a.

**How it showed.** A container showed a volume only through a bind mount, or a copied namespace showed it on the daemon's own directory. `tarn umount` there
succeeded, and programs on the daemon's mount got errors, and lost rewrites that they had not closed.

**Cause.** The command took the removal of a mount in its own namespace for proof that the daemon's was idle, and sent SIGTERM.

**Fix.** The daemon is stopped only once its own mount has gone. Only it can always see that mount, so the command asks it (`mount_point::vacate`).
If the mount has not gone with the one that was named, the daemon removes it if it is idle and on the same directory. Otherwise the command fails, and says that it
has removed only its own.

**Cost.** One more request on the daemon's socket. An earlier daemon does not answer it, and is stopped as before. A mount that has propagated out of a container
one way only, to another path, can no longer be stopped from outside with `tarn umount`.

**Test.** `umount-of-a-namespaces-only-bind` and `umount-of-a-copy-stops-a-busy-mount`.

**Attacked.** Mounts with odd names, idle and busy copies of the namespace, and moved mounts were unmounted. One that had moved and was in use [was still stopped](umount-of-a-copy-stops-a-moved-mount.md).
