# Every call failed in a directory whose new parent the daemon could not reach

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in eab80db1.

**How it showed.** Another mount moved a working directory below one that a daemon without root may not search, or that another filesystem covered. From then on each call in it took seconds and gave `ESTALE`.
With any daemon, so did `fstat` and `ls` once the new parent had been removed too, though at once.

**Cause.** A directory's GETATTR is [answered only once `..` is right](dot-dot-is-old-parent.md), and the daemon cannot tell whether `..` is what the caller is about to use.

**Fix.** Such a directory is moved to *limbo*, a second node of the root whose GETATTR always fails (`fuse/src/namespace/parents.rs`). So only a path through `..` gives `ESTALE`.
Each later GETATTR tries the true parent once more.

**Cost.** That try adds a few calls of the daemon's own to every call in such a directory.

**Test.** `unreachable-parent-stops-all-work`.

**Attacked.** Under a daemon that an ordinary user had mounted, work went on when the new or old parent was closed, unreadable or removed. But [a change to `..` reached the root](unreachable-parent-stands-for-the-root.md), which is mended.
