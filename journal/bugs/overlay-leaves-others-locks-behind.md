# Any user could keep everybody's locks from following their directories

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in eab80db1.

**How it showed.** After one `getxattr` of `user.overlay.opaque`, or a rootless overlay, the mount cached no names and followed no moves until it was unmounted. Another user's `flock` on a moved directory then got a second holder.

**Cause.** Being [a layer of overlayfs](overlay-goes-through-a-moved-directory.md) was a state of the whole mount, and anybody's word was taken for it.

**Fix.** It is a state of one directory's node and of what lies below. Only root and the directory's owner, who could move it away anyway, can bring it about (`CachedNames::become_layer`).

**Cost.** An overlay that a user lays over somebody else's directory may go on showing a moved directory at its old path. Linux leaves that undefined, and the other users' locks come first.

**Test.** `overlay-leaves-others-locks-behind`.

**Attacked.** With the daemon in a container and not, a user asked as root of a namespace, asked about a world-writable sticky directory, and marked a directory of their own through which
the victim's was then moved. The lock always followed. The owner of a directory above it can still keep it from doing so, as the fix allows.
