# A watch that was sent to another user's process went deaf

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** A process added a watch, sent its descriptor to an old process of another user, and ended. No more events came from other mounts.

**Cause.** The daemon looked for a lost watch [only among its user's processes](inotify-passed-watch-goes-deaf.md), so that one user could not delay another's search.

**Fix.** A watch whose holder has ended goes on being served until a sweep has looked at every process (`fuse/src/replay/lookout.rs`). A sweep only makes all processes count as new,
so each user's are still searched apart, and it comes at most once a second. It replaces the search of one user's processes.

**Cost.** One pass over all descriptors on the machine after a watcher has ended, and a second or so of replay that nobody hears.

**Still open.** If the sender ends before its watch has been found, nothing shows that there ever was one. To sweep after every caller that ends would mean sweeping all the time, on every mount
(since [mended in part](inotify-watch-of-a-brief-sender-is-deaf.md)).

**Test.** `inotify-watch-of-a-stranger-goes-deaf`.

**Attacked.** The watch went on hearing when its sender was killed, when it closed the watch and lived on, while a third user's watchers came and went, and when another mount moved the directory.
