# Under a daemon that could not see it, root lost races, and then root of a namespace won them

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a43ff654.

**How it showed.** Under a daemon in a container, root's `chown` gave `ESTALE` while other mounts kept changing the owner. So did its removal of a name that was being replaced in another user's sticky directory.
After a first fix, root of a namespace that had user 0 and some others could take a file that had just gone to a user outside it.

**Cause.** User 0 is [not taken on trust](unseen-root-is-taken-to-have-capabilities.md), so a call that meets a change is sent back to the kernel. That starts it again only once, and it met the next change.
The first fix took a capability over one user for a capability over all. No such inference is sound: the real root and that of a namespace send the same requests.

**Fix.** Nothing is inferred about the caller. Instead the second try meets no change.

- Before a change of attributes is sent back, the mount pins the inode's exclusive lease, as it does for any operation that has yet to run (`mount/reservation.rs`). It asks the steward even if it has
  that lease, so it cannot starve another mount. The pin ends soon after the second try, or after about 300 ms (`permissions/reservations.rs`).
- In a sticky directory, the kernel's verdict holds for an inode with the same owner and group as all that lookups have found at that name.
- A `chown` that finds the owner and group which it names is allowed, since the ids that a call can name are in its caller's namespace.

**Cost.** If the second try never comes, as for a call on a descriptor or one that the kernel then refuses, other mounts wait those 300 ms for that inode. Root can again get `ESTALE`, with nothing changed,
from a call on a descriptor that meets another mount's change of the owner. So it can if it has no processor for those 300 ms.
No format or protocol changed.

**What is left.** `unseen-root-loses-races-on-a-descriptor`. The first fix had cured only part of that, since a file that root has just made is checked as root's own. Such a call could be ordered before the `chown`,
which is still waiting for this mount. But that would have to undo whatever the `chown` would have undone, and a batch does not say which ids it named.
Nor is that order true: the new owner can be seen as soon as it is committed, so a late `fchmod` by root of a namespace would change a file that was already known as a stranger's. The kernel cannot be asked again,
since `fuse_dev_do_write` refuses the codes that restart a call. A sound fix would have every `chown` first take the inode's lock in each kernel that has it open, which is a new round in the protocol and has not been built.
And `two-unseen-roots-lose-races`: a second try looks like any other call by its user, so another program's call can end the pin early.
Keeping the pin for its whole term was tried, and makes that case hold. But after any `chown` on one mount and a `chmod` by root on another, a `stat` elsewhere then took 280 ms and not 6. And two programs that call `chown`
still failed, since a `chown` must end the pin to tell the other mounts. So that change was not kept, and [another was](two-unseen-roots-lose-races.md).

**Test.** `unseen-root-loses-races`, `unseen-root-cannot-take-a-contested-file`, `unseen-root-without-power-wins-no-race` and `unseen-partial-root-changes-a-strangers-file`.

**Attacked.** Root of a namespace that had some ids removed no name of another user, or of another group, in 1,276 swaps in a sticky directory. A user who kept 32 files pinned
made `ls -l` of those take 4 s, and calls on a file beside them took up to 0.3 s; nobody lapsed. The cases held 68 times in 68 on a heavily loaded machine, also at the lowest priority and on one processor.
But `mkdir`, `rmdir` and `link` [gave `ESTALE`](unseen-root-cannot-make-names-in-a-contested-directory.md), and two programs on one file still can.
