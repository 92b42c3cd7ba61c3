# `getcwd` showed a made-up name from below a moved directory

**Found by** a developer who was working on related bugs, and first recorded in 855589a2.

**How it showed.** Another mount moved a tree and removed it, or moved it out of the daemon's reach. `getcwd` [failed at its top](getcwd-shows-a-made-up-name.md), but further down it gave a path with 256 digits in it, for good.

**Cause.** The kernel checks only whether the last name of that path has been dropped.

**Fix.** Once the daemon has moved a removed directory, it has the kernel drop the names below it, which are all false (`fuse/src/namespace/parents.rs`). `getcwd` then gives `ENOENT`, as on a local filesystem.
A directory in limbo gets a name as long as a whole path, if the kernel takes that (`moves.rs`). The system call then gives `ENAMETOOLONG`, and the C library's own walk up `..` gives `ESTALE`.

**Cost.** The first call in such a removed directory makes a call of the daemon's own for each directory below it that the kernel still has, and passes over the mount's directory nodes once for each level.

**Still open.** A directory that is left behind, or lies in a layer, keeps its made-up name in its true parent (`getcwd-below-a-layer-shows-a-made-up-name`). The names below it are true, and would be looked up again.
Its own name must not be as long as one in limbo, since that parent can be watched (`inotify-shows-a-made-up-name`), and inotify refuses to read an event that does not fit its reader's buffer. The same goes for the moment of any move.
Most of that is [mended since](moved-directory-shows-a-made-up-name.md).

**Test.** `getcwd-below-a-moved-directory-shows-a-made-up-name`.

**Attacked.** A subdirectory was moved out of the tree before its top was removed, and the new parent was covered and uncovered. `getcwd` showed no made-up name, files could be made below, and a lock there kept its one holder.
