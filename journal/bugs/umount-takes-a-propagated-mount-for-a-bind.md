# `tarn umount` refused a mount that the kernel had copied

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 4c3fbd1f.

**How it showed.** Below a shared directory that is bound on itself or elsewhere, `tarn umount` could say "is a bind mount" of the very directory that the daemon was started on.

**Cause.** The [check for bind mounts](umount-of-a-bind-mount-stops-the-volume.md) took the earliest row of the mount table for the daemon's own. Propagation makes several rows at once, in no useful order.

**Fix.** The named mount is also accepted if the earliest is a copy that the kernel removes along with it: one on the same directory, of a parent to which its own parent propagates.
The kernel refuses that unmount if either is in use.

**Cost.** None.

**Test.** `umount-takes-a-propagated-mount-for-a-bind`.

**Attacked.** In a copied mount namespace, a bind mount that was listed first [was taken for the daemon's own](umount-of-a-bind-in-a-copied-namespace.md).
