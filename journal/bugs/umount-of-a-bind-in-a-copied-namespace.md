# In a copied mount namespace, `tarn umount` took a bind mount for the daemon's own

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in e2439cf3.

**How it showed.** Under `unshare --mount`, `tarn umount` of a whole bind mount stopped the daemon, and a program on the daemon's own mount lost a rewrite.

**Cause.** The earliest row of the mount table was taken for the daemon's mount. But a copied namespace has its rows in the order of the tree.

**Fix.** The daemon's own table decides, if it has the mount on the same directory. Otherwise the caller's still does, since a mount that has propagated out of a
container has another path outside. So in a namespace that shows the volume only at a path which the daemon's lacks, the first whole mount counts as the daemon's.

**Cost.** One more read of a mount table.

**Test.** `umount-of-a-bind-in-a-copied-namespace`.

**Attacked.** It held for a moved mount, one that had propagated from the daemon's namespace, and one bound over itself. The exception above still lost
unsaved work, and [has since been closed](umount-of-a-namespaces-only-bind.md).
