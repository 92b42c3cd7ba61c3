# A user's link led root into that user's mount namespace

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ec300d24.

**How it showed.** A user's link went through `/proc/PID/cwd` to a directory of their own, inside which they had bound a directory of root's. Root's export
gave them that directory, and root's log was made in it.

**Cause.** Another user's link is followed if it ends at what is theirs, on the view that they could not have put anything of root's below that. In a mount namespace
of their own they can.

**Fix.** Another user's link is refused if it is in `/proc`, or leads through a link that is.

**Cost.** None.

**Test.** `link-leads-into-a-users-namespace`.

**Attacked.** Links by way of `fd`, `root`, `task`, `/dev/fd/..`, a link of root's and a second link of the user's, each also behind a link of root's,
were tried as an export's target, a log, a pid file and a cache. None reached root's directory.
