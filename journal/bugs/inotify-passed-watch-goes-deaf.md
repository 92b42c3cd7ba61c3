# A watch that was sent to an older process went deaf

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 777c8680.

**How it showed.** A process added a watch, sent its descriptor to one that had long been running, and ended. No more events came from other mounts.

**Cause.** The daemon looks for watches only in callers and in new processes.

**Fix.** When a watcher loses watches that are found nowhere else, the same search reads all of its user's processes (`fuse/src/replay/lookout/search.rs`).
Other users' are left out, or one user could delay everybody's searches (a sweep has [since](inotify-watch-of-a-stranger-goes-deaf.md) replaced this).

**Cost.** One pass over a user's descriptors each time that one of their watchers ends.

**Test.** `inotify-passed-watch-goes-deaf`.

**Attacked.** The watch went on hearing for a user who is not root, when its sender closed it and lived on, and when it lay in the socket for 3 s after its sender had ended.
