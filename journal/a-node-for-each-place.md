# A directory gets a node for each place

**The problem.** With no fault at all, a tenth of contended `RENAME_EXCHANGE` calls on directories gave `ESTALE` on
25 mounts, and so did some reads beneath them. A `stat` gave it too, five times in five, when another mount moved a
directory out of a parent that this mount was syncing on a slow store. Programs do not retry `ESTALE`.

Both had one cause. The kernel allows a directory inode one name. When a lookup finds a known directory under a new
parent, `d_splice_alias` must move the old name, for which it only *tries* to take the mount's rename lock and the old
parent's lock. If either is held, by anybody, the call starts again once and then fails.

| Option | Verdict |
| --- | --- |
| Have the kernel drop the old name before it learns the new | What we had. Dropping needs the old parent's lock, which the waiting caller may hold itself, so every wait needed a timeout: 50 ms, and one of a second. |
| Wait without a timeout while the lock's holder is an `fsync` | Cures the `stat` and not the exchanges, whose callers hold the lock themselves. Not built. |
| Keep the node id when only the name changes, and give a new one for a new parent | `getcwd` would follow more often, but two mounts could still both win a rename within one directory. Not built. |
| **A new node id whenever a directory is found in a new place** | Chosen. The kernel never has a name to move, so the failure cannot arise. |

It deleted `moves.rs` with both its timeouts, and every case for directories in the guard against rename races. Six
mounts with two threads each, exchanging two directories and reading beneath them, failed within a second before. They now
make their 2,400 calls with no `ESTALE`.

**The price** is that a process inside the moved directory keeps the old node. Its calls still work, but its `getcwd`
and `..` no longer recover when something else on the mount visits the new name. That was too high, and the new node is
[now only a stand-in](bugs/dot-dot-is-old-parent.md), until the daemon has had the kernel move the old one.

**Files keep one node.** Two kernel inodes for one open file would have two page caches and two write locks, and a FIFO
would become two pipes. So the guard against rename races stays for files.

A second bug went with it. The reply to a `mkdir` was tracked as one that the kernel might take late. For a caller in
another namespace, only the parent's lock changing hands proved that it had, and a rename that held this lock stalled for
eight seconds and failed. No other reply can name a new directory's node before that one is taken, so it needs no tracking.

## Three deletions that we tried

Each cures open cases by taking a mechanism away, and each trades them for something worse. They are a line or two each, and were run once.

| Taken away | Then holds | But |
| --- | --- | --- |
| `ESTALE` for a call that cannot be inspected, in `follow_parent` | `untraced-fstat-fails-in-a-moved-directory` | `..` led to the old parent, with no error, after 1 of 30 moves. It never did otherwise. |
| The guard that `claim` makes | `left-behind-program-is-refused-a-free-lock` | A lock has two holders (`last-guard-leaves-a-lock-two-holders`). |
| A lookup's wait for the main node, `bring_main_node` | `getcwd-during-a-lookup-shows-a-made-up-name`, `rename-onto-a-moved-parent-gives-eisdir` | Paths and watches stay behind (`moved-directory-keeps-its-place`). |
