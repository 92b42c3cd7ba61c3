# `getcwd` showed the name that the daemon had made up for a move

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in eab80db1.

**How it showed.** After another mount had moved a directory, its path could end in a dash and 256 digits, for good. That was so if it had been removed too, had been left behind by a stand-in, or lay in a layer of overlayfs.

**Cause.** The daemon [moves a node](dot-dot-is-old-parent.md) under a made-up name, and left it to a lookup of the real name to end that. There was not always one.

**Fix.** Each move ends with a lookup of the real name, if the node has one, and then one of the made-up name, which is refused (`Namespace::take_back`). That makes the kernel drop the name if it still has it, and `getcwd` gives `ENOENT`.

**Cost.** Two more calls of the daemon's own for each move that it follows.

**Still open.** `getcwd` asks the daemon nothing, so it sees the name between those lookups. Most moves [now make up no name](moved-directory-shows-a-made-up-name.md).

**Test.** `getcwd-shows-a-made-up-name`.

**Attacked.** It held under a daemon that an ordinary user had mounted. From further down the name still showed, which is [mended in part](getcwd-below-a-moved-directory-shows-a-made-up-name.md).
