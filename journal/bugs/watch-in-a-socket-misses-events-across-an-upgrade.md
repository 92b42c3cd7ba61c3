# A watch in a socket misses events across an upgrade

**Found by** a developer, [with `run --upgrades`](heir-forgets-cached-names.md).

**How it showed.** Another mount made a file while a watch lay in a socket. The daemon was upgraded, and the watch was then received, but never heard of the file.

**Cause.** The changes that are kept for such a watch are not in the estate. This was read, and not traced.

**Fix.** The estate has the time since which changes are kept, or would be. An heir's first table of names shows what has changed since, and that is kept in their place.
The same loss made a new directory's watch miss what had followed it.

**Rejected.** Leaving an older position in the feed would repeat seconds of events for every watch, and would make every busy mount ask for all batches.

**Cost.** A watch that is found just after a replacement can be told that a file which has lately changed is new, as after a gap. It is not told of a removal from before the replacement.

**Test.** `watch-in-a-socket-misses-events-across-an-upgrade`, and three cases of `watches` with `--upgrades`.
