# Locked directories could keep the daemon from dropping anybody's pages

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in a3a14e1f.

**How it showed.** Under a daemon in a container, a user kept 600 directories locked with `getdents` calls that had stalled, and looked a name up in each.
Another user's file could then not be saved on one mount and read on this one.

**Cause.** After such a lookup a sweep waits for the directory's lock, in a thread. Those used up the limit that refreshing a file and dropping pages also have.

**Fix.** The sweep takes at most half of them. And notifications and calls of the daemon's own that need a lock have limits apart from those that do not (`fuse/src/device.rs`).
Refreshing a new file waits for its directory's lock too, and for that the file's owner has a share of 64.

**Cost.** The daemon can have 1,024 more threads.

**Test.** `stalled-listing-holds-up-other-users` and `stalled-listings-and-refreshes-hold-up-other-users`.

**Attacked.** Somebody who did not write the fix had a user keep one directory locked, and open it 600 times after another mount's `chgrp`. That took all the threads of another kind, and
another user's `stat` failed ([since fixed](stalled-listing-and-new-owner-hold-up-other-users.md)). So could nine ids ([since fixed](stalled-callers-take-the-threads.md)).
