# Under a daemon that could not see it, root lost races, and then root of a namespace won them

**How it showed.** Under a daemon in a container, root's `chown` gave `ESTALE` while other mounts kept changing the owner. So did its removal of a name that was being replaced in another user's sticky directory.
After a first fix, root of a namespace that had user 0 and some others could take a file that had just gone to a user outside it.

**Cause.** User 0 is [not taken on trust](unseen-root-is-taken-to-have-capabilities.md), so a call that meets a change is sent back to the kernel. That starts it again only once, and it met the next change.
The first fix took a capability over one user for a capability over all. No such inference is sound: the real root and that of a namespace send the same requests.

**Fix.** Nothing is inferred about the caller. Instead the second try meets no change.

- Before a change of attributes is sent back, the mount pins the inode's exclusive lease, as it does for any operation that has yet to run (`mount/reservation.rs`). It asks the steward even if it has
  that lease, so it cannot starve another mount. The pin ends with the second try, or after about 300 ms (`permissions/reservations.rs`).
- In a sticky directory, the kernel's verdict holds for an inode with the same owner and group as all that lookups have found at that name.
- A `chown` that finds the owner and group which it names is allowed, since the ids that a call can name are in its caller's namespace.

**Cost.** If the second try never comes, as for a call on a descriptor or one that the kernel then refuses, other mounts wait those 300 ms for that inode. Root can again get `ESTALE`, with nothing changed,
from a call on a descriptor that meets another mount's change of the owner. So it can if it has no processor for those 300 ms, or if a directory changes hands twice during one call that changes a name in it.
No format or protocol changed.

**What is left.** `unseen-root-loses-races-on-a-descriptor`. The first fix had cured only part of that, since a file that root has just made is checked as root's own. Such a call could be ordered before the `chown`,
which is still waiting for this mount. But that would have to undo whatever the `chown` would have undone, and a batch does not say which ids it named.

**Test.** `unseen-root-loses-races`, `unseen-root-cannot-take-a-contested-file`, `unseen-root-without-power-wins-no-race` and `unseen-partial-root-changes-a-strangers-file`.
