# Root got `ESTALE` from races under a daemon that could not see it

**How it showed.** Under a daemon in a container, root's `chown` failed while another mount kept changing the owner. So did its removal of a name that was being replaced in another user's sticky directory.

**Cause.** User 0 is [not taken on trust](unseen-root-is-taken-to-have-capabilities.md), so a call that meets a change is sent back to the kernel. That starts it again only once, and it met the next change.

**Fix.** The daemon knows every mode and owner that the kernel may have gone by. If each would have stopped a user 0 without capabilities, the caller has shown the capability,
and it holds for this call whoever the owner is by now (`Right::takes_capability_of_root`). For a removal, that goes for all that lookups have found at the name since a call was sent back.

**Cost.** A lookup looks at one more table. The capability is known to reach a user other than 0, but not every user. So root of a namespace that has the daemon's user 0 and only some others
passes for the real root, in a call that the kernel has allowed by an owner who is in that namespace. Root of `unshare -r` or of a rootless container gains nothing. No format or protocol changed.

**What is left.** A call shows nothing if the kernel may have seen user 0 as the owner, unless it gives the file away. So it still fails if the file goes to root and away again between its two tries.
Nor does a mode that lets a group write show anything, or a set-group-id bit, or a move of a directory to a new parent. Those calls are sent back as before.
To drop such a `chown`, as if it had come first, would be a silent loss whenever the kernel's owner is older than the call. To keep the lease for the second try needs a timer, since no such try may come.

**Test.** `unseen-root-loses-races` and `unseen-root-without-power-wins-no-race`. `unseen-root-cannot-take-a-contested-file` shows what is left, and `unseen-partial-root-changes-a-strangers-file` the cost.

**Attacked.** User 0 without capabilities, root of a namespace and an ordinary user each raced seven kinds of change against 1,500 withdrawals of ownership or write permission in all. User 0 won nothing.
The ordinary user's `setxattr` could land just after a `chmod`, which is documented, and which the build before this fix does too.
