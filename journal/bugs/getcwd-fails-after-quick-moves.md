# `getcwd` failed in a directory that had been moved twice in quick succession

**Found by** a developer who was working on related bugs, and first recorded in 6f37646e.

**How it showed.** Another mount moved a directory a few times within milliseconds, and made a new one at each name that it left. `getcwd` in the moved one gave `ENOENT`, or a made-up name.

**Cause.** Once a try has been outrun, [a parent will do that the directory has just left](constant-moves-starve-calls-in-a-directory.md). If its name there was taken, the node arrived without one.

**Fix.** Such a parent will do only if the node can have its name there, or once 16 tries have been outrun (`fuse/src/namespace/parents.rs`).

**Cost.** A call waits for up to that many more tries.

**Left open then, and [mended since](getcwd-fails-during-constant-moves.md).** If the moves never pause, `getcwd` fails as before (`getcwd-fails-during-constant-moves`). Without the limit it did not, but every call in the directory stalled for seconds.

**Test.** `getcwd-fails-after-quick-moves`.

**Attacked.** Three threads called `getcwd` during 400 moves in bursts of five, while a directory, a symbolic link or a FIFO took each old name, and again under a daemon in a container.
None of 16,000 calls failed or ended in another name, against 69 at 71999aae. None took over 40 ms, and the path was right after every burst.
