# An unmount removed only a mount that had just been put on top

**Found by** the developer who fixed [a related race](plain-umount-race-removes-the-mount-beneath.md).

**How it showed.** `tarn umount` of a dead mount was held just before its `umount2`, and a tmpfs was mounted there. The command removed that, left the dead mount, and succeeded.

**Cause.** Even given a descriptor, the kernel unmounts whatever is uppermost on it.

**Fix.** The call is repeated until the descriptor's own mount has gone (`MountEntry::detach`). A lazy unmount takes all that is mounted on its target in any case.

**Cost.** One more call.

**What is left.** The mount on top still goes, since no call of Linux names one mount alone. An idle mount is removed by path, by two calls. A command that is frozen between its check and its call marks the mount beneath,
and a second such accident would remove that, if nothing has used it since. Neither that nor the races of `fusermount3` has a case.

**Test.** `unmount-removes-a-mount-that-has-just-covered-it`.
