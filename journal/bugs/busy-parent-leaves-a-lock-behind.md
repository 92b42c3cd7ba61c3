# A moved directory's lock had two holders

**Found by** attacks on [the move of nodes](dot-dot-is-old-parent.md), and by the promise check (49).

**How it showed.** A program held a directory's `flock`, and another mount moved the directory. A second program on the first mount opened the new name, and got the lock too.

**Cause.** A lookup holds the new parent's lock, so it cannot wait long for the node to be moved, and makes do with a stand-in. The kernel keeps locks by node. Each earlier fix removed one reason for giving up,
but there is always another: a busy parent, a queued call, a rename that cannot be seen, or a second move that overtakes the first.
In three traced runs of the promise check, 28 lookups gave up on an open directory: 26 since a move had overtaken them, and two for a lock. All were for a `stat`, which leaves no harm.
One that is for an `open` is enough to fail every later check of that lock, which fits the failed runs, though none of those was traced.

**Fix.** A lock needs an open descriptor, and the daemon answers every open. So a directory is now open by one node at a time (`fuse/src/nodes/open_directories.rs`), however a second node came about.
An open of another node holds no lock, and so can wait. Unless the first is closed within 0.1 s, the daemon has it moved to the true name and answers `ESTALE`, for which the kernel walks the path again (`fuse/src/namespace/rivals.rs`).
A `chdir` that can be seen does the same. A stand-in does not become the main node while another is open.

**Cost.** Such a call waits for as long as the parents are busy, up to 15 s for each of its two tries. It fails with `ESTALE` if the second meets another node too. That takes two such moves, or a path that starts inside the wrong node:
a program that had been left behind could not open `.` while another had the directory open, [until that was mended](left-behind-program-cannot-open-its-directory.md).
A filesystem that was mounted below the second node is detached. No format or protocol changed.

**What is left.** A watch, or a working directory, does not show as a descriptor does, so those can still be left behind (`busy-parent-leaves-a-watch-behind`). Turning back every call that uses a stand-in would keep them.
But it would spend the one restart of calls that merely pass through, and so bring back [the `ESTALE` that stand-ins cured](../a-node-for-each-place.md).
A node in [a layer of overlayfs](overlay-goes-through-a-moved-directory.md) must not move, so the rule does not hold there.

**Test.** `busy-parent-leaves-a-lock-behind`, `busy-parent-leaves-a-lock-behind-for-one-who-enters`, `repeated-moves-leave-a-lock-behind` and `unseen-renames-leave-a-lock-behind`.

**Attacked.** Three mounts, one in a container, kept exchanging two directories while other programs listed them and held them open. Over 200 opens met another node, and no call failed.
Now and then all calls there stalled for 2 or 4 s, as they did before. The promise check held with `aimed` (seeds 108 and 360472) and `rough` (742331), each of which had broken 49.

**Attacked again.** With random moves, exchanges and inversions of eight locked directories, and with lockers and tree walkers beside saves and syncs in both parents, also in a container. No lock had two holders, where the earlier build had 16 to 24 in 29 moves, and no open by name failed.
But the cost is common under that load: over half of the programs that entered the directory got `ESTALE` from a listing, one in fifteen with saves alone, and none with idle parents. And a directory that is moved out of the daemon's reach [cannot be opened](open-directory-moved-out-of-reach-cannot-be-opened.md). Both came with this fix, and [guards have since taken the place of those errors](left-behind-program-cannot-open-its-directory.md).

**Attacked under load.** On a machine with three or four tasks for each processor, `repeated-moves-leave-a-lock-behind` failed about one run in five, with guards and before them, since an open by name gave `ESTALE`. No lock had two holders.
In two traced failures the daemon's only `ESTALE` came from `give_way_to_rival`, for stand-ins. It turned those back even while a restart was due, so a call whose second try met the next move failed.
Such a call now goes ahead under a guard. The case then held in 30 runs of 30 under that load, where it had failed 5 of 28. Two later tries did not provoke the failure on either build. The cost is that for 2 s after a restart, an open by name can get a guarded node, and be [refused a free lock](left-behind-program-cannot-open-its-directory.md).

**Attacked again.** `repeated-moves-leave-a-lock-behind` held in 142 runs of 142, of which 92 had six or more tasks for each processor. But so did 64 runs on 3f2acc65 beside them, so that load did not provoke the old failure.
Three programs that locked a moving directory by name never held it together, and no open failed. With both parents busy and one idle descriptor, 35 of 938 tries at the free lock were refused, against 7 of 660 before this last change.
