# What becomes of a node that cannot follow

**The problem.** Nine cases were open, all from [a directory having two nodes](a-node-for-each-place.md), or from the way in which the daemon moves one. Three deletions had each traded a case for a worse one.

The second node cannot go. `__d_unalias` only tries the old parent's lock, `fuse_dir_fsync` holds that for its whole request, and a try fails even for a waiter (`RWSEM_READ_FAILED_MASK`). So threads that keep syncing
the old parent keep the node there for as long as they like. We made the second node harmless instead. Each row's case failed before and holds now, on Linux 7.3. The last is a race: on a busy machine it failed 2 runs of 20 before, and none of 80 after.

| Case | Cause | Change |
| --- | --- | --- |
| `busy-parent-leaves-a-watch-behind`, `left-behind-watches-go-deaf`, `watch-that-follows-late-misses-a-change` | The replay skipped this mount's changes, which the kernel had raised on the other node. It could not open a node without a name at all. | It repeats them where a watched node is not the main one, or has lately been bypassed. Root opens a nameless node by number. |
| `getcwd-during-a-lookup-shows-a-made-up-name` | The node passes through a made-up name. | That name is too long for `getcwd`, as it was in limbo already. The kernel gives `ENAMETOOLONG`, for which glibc walks up by `..`. |
| `getcwd-below-a-left-behind-directory-shows-a-made-up-name`, `left-behind-directory-takes-its-name-and-spares-mounts` | To take the true name would drop the other node, and detach its mounts. | The other steps aside within the parent, which drops nothing, and comes back. |
| `rootless-moved-directory-has-two-holders`, `rootless-locked-directory-cannot-be-opened` | The daemon may not search the new parent. | The node waits in limbo, and the caller's own lookup moves it. An open that gets no guard is always refused, so the probe for a held lock is deleted. |
| `rename-onto-a-moved-parent-gives-eisdir` | The kernel compares nodes. We had believed that it then asks nothing. | It checks the source's directory first. That GETATTR fails with `ENOTEMPTY`. |
| `untraced-fstat-fails-in-a-moved-directory` | Whichever call came first was turned back. | A thread whose last lookups are those of a change goes first. The trails had that already. |
| `getcwd-fails-as-its-former-parents-are-removed` | Four different parents that had gone counted as one that is out of reach. | The count starts again with each parent, for 100 tries. After that `getcwd` fails, and is not wrong. |

## What lost

| Option | Why not |
| --- | --- |
| Dropping rivals and guards | A directory's lock would get two holders on one mount, where the manual says that locks follow it. |
| A lookup that waits 15 s and not 2 | It would pass the cases whose parent is busy for 6 s, and mend nothing. It holds the new parent's lock meanwhile. Not built. |
| Deciding by the true path whether a watched node has been bypassed | Built. It missed a change whose node had followed before the change was stored. So the node keeps the time of its last bypass. |
| Counting only a rename's first GETATTR as its own | Built. The `fstat` still failed within 2 s, since the move can come between a rename's checks. |
| The long name in a watched parent too | An event on the directory would carry it. A `read` with a buffer of 4,096 bytes or fewer then gives `EINVAL`, and that event stays first in the queue. Not built. |

## Without root, or without tracing

**A nameless node's watch** (`rootless-left-behind-watch-goes-deaf`). The kind was wider than the case: a main node loses its name too, as soon as another directory is looked up at its old one.
The replay now has any node that it cannot open given a name, by the moves that exist. A main node gets its true one, and any other gets one in limbo, which no watch hears and `getcwd` cannot show.
The replay waits for as long as the old parent is locked. A `..` that races with the move gives `ESTALE`, and the kernel starts it again.

| Option | Why not |
| --- | --- |
| Keeping a descriptor of each watched directory | Without root it is on the user's own mount, which would always be busy. |
| A holder's `/proc/PID/fd` | A watch needs no holder. |
| A made-up name in the node's own parent, which takes no lock | The parent's watch could hear it. |
| Giving the node its true name back | The other node may be watched too, and they would take turns. |

**The rename** (`untraced-rename-onto-a-moved-parent-gives-eisdir`). The daemon can tell that the call is one of two that must both fail, but not which. It now refuses both with `ESTALE`. The price is that an exchange loses its true `EINVAL`.
Only a lie would make the kernel send the RENAME with its flags: that the source is a directory, or that the target is none. Either drops a dentry, with what is mounted on it, and the first must be told before the daemon knows the call.

## What is left

The first two have been [mended or narrowed since](limbo.md).

- In a watched parent, and on kernels that take no such long name, `getcwd` still shows the made-up one (`getcwd-in-a-watched-parent-shows-a-made-up-name`). While a program's lookup of the true name is open,
  `d_alloc_parallel` lets no other be made. Its reply can show another node, or one that may fail to move, or one that is in that parent already under another name.
  The case shows a second name too: to raise `MOVED_TO` for a move that the kernel has followed already, the replay has the node step aside (`rename_again`). `leave_true_name` does likewise.
  The only rule that ends all three is that a node waits in limbo, and never in a watched parent. Its way back can then fail, so valid paths and `..` would give `ESTALE` beside any rename, wherever an editor watches the tree. Not built.
- A watch that the daemon has not found yet can be sent the long name. (The replay's own made-up name [now waits for a search](bugs/new-watch-hears-a-made-up-name.md).) So can a later one, if a node has kept that name because another inode has its own.
- `left-behind-program-is-refused-a-free-lock` stays. `fuse_dir_operations` has no `flock`, so the daemon hears of no lock, and must choose beforehand which node may be locked.
- Without tracing, an `fstat` can still be turned back beside a call that takes the lock before any lookup, such as a create.
