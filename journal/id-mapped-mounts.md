# Who is the caller behind an id map?

A pod with `hostUsers: false` gets its volumes as id-mapped mounts, and `mount_setattr` refused Tarn's with `EINVAL` (`id-mapped-mount-is-refused`).
The daemon need only ask for `FUSE_ALLOW_IDMAP`. But from then on no request of that connection names its caller's user or group, whichever mount it comes through. Those that make an inode name its owner instead.
The daemon needs the caller, since it checks permissions again within each transaction, and shares its resources out by user.

| Option | Verdict |
| --- | --- |
| Ask for it on every mount | Every request pays for a lookup, no mount has a table, and the credentials that overlayfs or io_uring lends are no longer told to us. Refused, unbuilt. |
| Trust the kernel's check alone | It goes by cached attributes, so a former owner could make a set-id file of root's. Refused, unbuilt. |
| Assume that the mount's map is that of the caller's user namespace | True of pods, but wrong for a rootless container with a plain bind mount. Refused, unbuilt. |
| `--id-mapped`, and ask the kernel | Chosen. |

On such a mount each request gets its thread's ids from `PIDFD_GET_INFO`, so that a `statfs` costs the daemon 27 µs and not 20 (three runs each, on a busy machine).
A caller's ids stay the machine's, and an inode's stay the volume's. Where the two must be compared, `listmount` and `statmount`
give the maps of the volume's id-mapped mounts in the caller's namespace, which takes Linux 6.15. That costs a system call for each mount there, but it is rare, since the kernel's verdict stands whenever its copy of the attributes was right.

No request says which mount it came through. We take the one whose map has a place for the caller. If two such maps differ, the caller owns nothing. A wrong guess can refuse what a disk would allow.
It can allow only what the kernel has allowed already, by attributes that another machine has just changed.

The kernel checks nothing of the table or of the bulk `stat`, so there we do not guess. Such a mount has no table, since the library knows a mount by its device, and would show one map's owners through another.
The bulk `stat` enters only directories that anybody may search. Access lists are refused on every mount, so no id can hide in one.

The suite that compares permissions with a local directory's runs behind a map that stores each user as another, and finds no difference.
Neither a runtime that can make such pods, nor a kubelet with the right to, was at hand.
