# The daemon followed other users' links to its files

**Found by** the first hunt, at ae38934.

**How it showed.** With `--log-file`, `--pid-file` or `--cache-dir` in a directory that a user could write, that user made root
append to any file, replace a file in any directory, or make the cache anywhere. The user could also own the log and read it, or
hang the command with a FIFO.

**Cause.** The log was opened by its path with no check. The pid file and the cache guarded only their last name.

**Fix.** All three paths are walked a name at a time, and no symbolic link is followed unless it is root's or the daemon's user's.
The same goes for the owner of a log that exists, which must also have only one name. The pid file is read back without waiting or
following a link.

**Cost.** A mount refuses such a log or pid file, and caches in memory in place of such a cache.

**Test.** `daemon-files-follow-a-users-links`.

**Attacked.** A user's own cache directory, with a file, a link and a FIFO planted in it, gave nothing away. A user's link behind one of root's [was followed](roots-link-leads-through-a-users.md).
