# What was held without a handle was reclaimed, and did not count

**Found by** the first hunt, at ae38934.

**How it showed.** An open FIFO, a bind-mounted file, a working directory or an `O_PATH` descriptor gave `ESTALE` once it had lost its name
and a compaction had run. And a user who reopened unlinked files through `O_PATH` descriptors kept 120 MB under a quota of 20 MB.

**Cause.** Only a handle kept an orphan or charged it to the quota, and the kernel sends no OPEN for any of these.

**Fix.** An inode is in use for as long as the kernel holds its node. The kernel also holds what it has merely cached, so a mount that
is asked about orphans first has the kernel evict them, and spares those that stay (`fuse/src/references.rs`). The charge for a nameless
file belongs to its node as well as to its handles (`fs/src/quota/nameless.rs`). The kernel forgets a node only just after `unlink` has
returned, so `df`, and a write that would be refused, wait for that.

Kernels before 6.18 cannot evict on request. There, a regular file that only another mount has removed is not spared, since every
cached one would keep its bytes indefinitely. Invalidating its last known name instead would unmount whatever has taken that name.
That has [since been solved](held-file-is-reclaimed-on-an-older-kernel.md).

**Cost.** A compaction takes up to 0.4 s longer if a mount holds such an inode, and so does the first `df` or refused write after
one is unlinked. Removing a large file under a quota makes a reservation and gives it back. No change of format or protocol.

**Test.** `open-fifo-and-bound-file-are-reclaimed` and `quota-evaded-by-reopening-unlinked-files`; the last tests of
`life_cycle/orphans.rs` and `life_cycle/quotas.rs`.

**Attacked.** Files that were open on one mount and removed on the other kept 60 MB under a quota of 20 MB
([since fixed](quota-evaded-by-reading-on-another-mount.md)). Beside a flood of other removals, none of 792 writes into room that had just been freed was refused.
No kernel before 6.18 was at hand.
