# In a copied mount namespace, `tarn umount` stopped a daemon whose mount had moved and was in use

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 1ba3702f.

**How it showed.** After `mount --move`, or a rename of a directory above the mount, the command succeeded, and a program on the daemon's own mount lost the rewrite that it had not closed.

**Cause.** The daemon [looks whether its mount has gone](umount-of-a-namespaces-only-bind.md), but looked only where it had put it.

**Fix.** It also looks at the directory that the command has named (`Place::find`).

**Cost.** None.

**What is left.** A mount that has moved in the daemon's namespace alone, to a place that the command does not name, is still taken to have gone.

**Test.** `umount-of-a-copy-stops-a-moved-mount`.

**Attacked.** Busy mounts were moved to names with a space, a newline or a byte that is not UTF-8, and named directly and through a link. None was stopped until it was idle.
