# A watch in a socket misses events across an upgrade

**Found by** a developer, [with `run --upgrades`](heir-forgets-cached-names.md). It is still open.

**How it showed.** Another mount made a file while a watch lay in a socket. The daemon was upgraded, and the watch was then received, but never heard of the file.

**Cause.** The changes that are kept for such a watch are not in the estate. This was read, and not traced.

**Fix.** None was tried. They could be left to the heir.

**Test.** `watch-in-a-socket-misses-events-across-an-upgrade`, which holds without the upgrade.
