# `tarn umount` of a bind mount stopped the volume

**Found by** the first hunt, at ae38934.

**How it showed.** `tarn umount` on an idle bind mount succeeded, and programs on the daemon's own mount got `ENOTCONN` and lost a
rewrite.

**Cause.** The command checked only the named mount for use, and then sent the daemon SIGTERM.

**Fix.** It refuses any mount but the earliest that shows the whole volume, and points to `umount`. Removing the bind mount
instead would report a success that does not mean that everything is saved.

**Cost.** None.

**Test.** `umount-of-a-bind-mount-stops-the-volume`.

**Attacked.** Under shared mounts it [refused the right directory](umount-takes-a-propagated-mount-for-a-bind.md).
