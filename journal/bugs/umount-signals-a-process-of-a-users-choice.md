# `tarn umount` signalled a process of a user's choice

**Found by** the first hunt, at ae38934.

**How it showed.** A user put a mount of their own over a workspace, and a symbolic link where its control socket would be. Root's
`tarn umount` stopped another volume's daemon, left the workspace mounted, and reported success.

**Cause.** The command believed whoever answered at a path in the user's folder.

**Fix.** Every command refuses a peer that does not run as the mount's owner. The process is taken from the socket
(`SO_PEERPIDFD`) and not from its id, which may have passed to another. `tarn umount` also refuses a mount that hides another
user's, since removing it would not unmount what was meant.

**Cost.** None.

**Test.** `umount-signals-a-process-of-a-users-choice`, and `commands-trust-a-users-socket`.

**Attacked.** It held when the user's whole socket folder was a link to root's, and their mount was on a directory of its own.
