# A program inside a moved directory got `ESTALE` from `ls`

**Found by** the author of [an earlier fix](busy-parent-leaves-a-lock-behind.md), which caused it. An attack on that fix showed how common it was.

**How it showed.** Another mount moved a directory while programs saved and synced in its parents. Over half of the programs that had entered it could not list it while another had it open.

**Cause.** A directory could be open by only one node, so that its lock had one holder. An open of another was turned back, but a path that starts inside that node leads to it again.

**Fix.** The open goes ahead, and the daemon first takes that node's `flock` itself, as a *guard* (`fuse/src/namespace/guards.rs`). It lets go once the nodes that were opened earlier have been closed.
So only one node can be locked at a time, and only lockers notice. Merely looking for a lock at each open would not do, since both programs can open before either locks.

An open is still turned back if the other node has taken its path, since it then shares that node's lock. It is not if a call has just been sent to its node: that failed one open by name in 500.
A daemon that can neither see its caller nor open a node by number, as in a plain container, lends the node a made-up name in order to open it. Without that, over half of those listings still failed there.

**Cost.** A program on the second node is refused the lock, or waits for it, while the first is merely open (`left-behind-program-is-refused-a-free-lock`). If it has the first open itself, it waits until it is interrupted.
Each guard takes a thread, and keeps the mount busy for a moment after the last close. While a name is lent, `getcwd` in that node shows it where it would have failed, in about one call in a hundred under the load below. No format or protocol changed.

**What is left.** [A node that the daemon cannot open](open-directory-moved-out-of-reach-cannot-be-opened.md) has no guard.

**Test.** `left-behind-program-cannot-open-its-directory`, `left-behind-program-takes-a-second-lock` and `unseen-left-behind-program-takes-a-second-lock`.

**Attacked.** A directory was moved once a second for 40 s, beside saves and syncs in both parents. Ten programs listed and locked it, by name and from inside. The daemon was root, in a container, without the right to search, or both.
No call failed, and no lock had two holders. Before, over a fifth of the opens from inside failed. Before the earlier fix, most grants had two holders.

**Attacked again.** Daemons were killed, ended by SIGTERM and detached while they held a guard. Beside three programs that kept taking guards, they were killed, ended and paused, the store was paused, and those programs were killed.
Nothing hung, and thousands of guards left no thread or descriptor behind. A plain `umount` was refused for 3 ms after the last close, and `tarn umount` was not. One user could [use up the guards of all](other-users-guards-leave-a-lock-two-holders.md).
