# One user could turn inotify off for everybody

**Found by** the first hunt, at ae38934.

**How it showed.** A user watched 2,000 local files, duplicated the descriptor 1,000 times and made one call on the mount. For minutes
afterwards, nobody's new watch heard of other mounts' changes.

**Cause.** One search read every caller's `fdinfo`, and then rested for a hundred times what that had cost, with no limit.

**Fix.** Each user's processes are searched in a task of their own, with a rest of their own of at most 3 s, and a look waits only 50 ms
for it (`fuse/src/replay/lookout/search.rs`). A process that takes over 0.5 s, as one does that is stuck in `exec`, is read in the
background. Duplicates of a descriptor are read once. A cap on the rest alone would not do, since one search can be made to take hours.

**Cost.** A user who makes searches costly can keep more than 1% of a processor busy with them.

**Test.** `one-user-turns-inotify-off`, and `costly-watcher-delays-other-users`, whose user stays and has many processes.

**Attacked.** Somebody who did not write the fix had a user keep 150 processes with 20,000 watches each, which were undumpable or ran a set-user-id
program, so that `/proc` showed them as root's. Root's new watch heard of a change in 0.3 s.
