# A redo mistook which links and locks other mounts relied on

**Found by** a developer who was working on related bugs, and first recorded in b9a71fe7.

**How it showed.** A stalled mount lapsed over a swapped link that another had only listed, or a removed file that another had locked long before. And it missed a lock
that was taken below a directory that it moved, or through a descriptor from before the stall, so that two programs held one exclusive lock.

**Cause.** [Both ties](resumed-swap-takes-a-later-file.md) were guessed from the report of a read.

**Fix.** Each is a use of its own. A new lock is reported for its file and for every directory above where that was opened, and ties those names for as long as it is held.
A link counts as followed when it is looked up, unless its caller is seen to be in `readlink`, `stat` or the like, which leave it no hold on the target.
The request for its target would not do: the kernel keeps that, so a link that had been used before was never reported (`resumed-swap-overtakes-a-path`).

**Cost.** While a writer is absent, and for 40 s afterwards, each lookup of a link reads its caller's system call from `/proc`. A program that resolves a link by itself, as `realpath` does, and
then writes to what it found, no longer stops a late swap. It looks the same as `ls -l` and a write by another path, and its bytes are at the path that it opened.

**Test.** `read-link-or-old-lock-lapses-stalled-mount`, `resumed-change-takes-the-path-of-a-lock`.

**Still open** is a lock on a directory (`resumed-removal-takes-a-locked-directory`). FUSE's operations for directories (`fuse_dir_operations` in `fs/fuse/dir.c`) have
neither `flock` nor `lock`, so the kernel keeps such a lock to itself. The daemon sees only an open directory, as for any `ls` or watcher, and must not lapse a mount for that.
Such a lock excludes no other mount in any case. A daemon that sees its callers could look for one in `/proc/locks` before it gives an absent writer the directory's lease, and have that writer lapse. That has not been tried.
It needs a new step in the giving back of a lease, and a new rule in the redo: `lock_holders` in `redo/ties.rs` passes over a directory that is removed, and knows only the locks that the volume lists.
A daemon in another pid namespace is not shown those locks, so for it no fix is possible.

**Attacked.** With a holder that was stalled too during the redo. Its lock file was removed ([since mended](redo-misjudges-old-and-dormant-locks.md)).
