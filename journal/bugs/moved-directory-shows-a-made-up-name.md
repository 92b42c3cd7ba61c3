# `getcwd` and inotify showed a made-up name for a moved directory

**Found by** a developer who was working on related bugs, and first recorded in e3799721.

**How it showed.** `getcwd` gave a dash and 256 digits during every move that the daemon followed, and for good below a directory in a layer of overlayfs. A watch heard that name of a directory that had been moved and removed.

**Cause.** Every node [arrived in its new parent](dot-dot-is-old-parent.md) under a made-up name, which the kernel keeps even once it has been dropped.

**Fix.** A node arrives under the directory's own name, or a removed one's last, unless another inode or node has that (`fuse/src/namespace/moves.rs`). The daemon's thread first has the kernel drop what it has there.
So its lookup is still made under the parent's lock, which is the proof that no rename is between its two lookups. If a program comes to wait in a lookup of that name, the daemon's gives way.

**Cost.** One more lookup for each move.

**Why no fix is possible** while a program waits in a lookup of the new name (`getcwd-during-a-lookup-shows-a-made-up-name`). `d_alloc_parallel` in `fs/dcache.c` makes any other lookup of that name wait for it. If the program
itself is shown the node, `__d_unalias` only tries the mount's rename lock and the old parent's, and fails its call with `ESTALE` if either is held. If it is shown another node, the watches and working directories stay behind.
Both are worse than the made-up name, which lasts for about a millisecond and replaces a path that was false already.

**Still open.** A node that has been left behind could take its true name only from the node in use there, and `d_invalidate` would detach whatever is mounted below that one
(`getcwd-below-a-left-behind-directory-shows-a-made-up-name`). So it keeps a made-up name, as does a removed directory whose last name is taken in its new parent.

**Tried for that, and undone.** Having the kernel drop the names below such a node, as it does below a removed one, made that case hold. But a program that entered one of those directories afterwards saw the made-up name again,
since its lookup must succeed. And it was shown a new node, so in a layer that directory's lock got a second holder. No other name is left to try: the true one detaches mounts, and one too long for `getcwd` breaks the parent's watchers.

**Test.** `getcwd-during-a-move-shows-a-made-up-name`, `getcwd-below-a-layer-shows-a-made-up-name` and `inotify-shows-a-made-up-name`.

**Attacked.** A locked directory was moved, exchanged, moved over a vacated name and moved back, with a mount on it or below it, also under a daemon in a container. `..`, its path and its mounts followed each time.
The directory whose name it took lost the mounts below it, as it did before nodes were moved at all. `git` and `make` ran inside a directory that was moved every second, and failed only on its old paths.
