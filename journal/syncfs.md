# `sync` and `syncfs`: pose as a disk where we can

We first rejected `fuseblk`, and [then built it](#building-it-after-all).

## The problem

`syncfs` returned 0 and saved nothing of a file that was still open (`syncfs-saves-nothing`). `fuse_sync_fs` returns at once unless the connection's `sync_fs` is set. The kernel sets it for virtiofs,
for `fuseblk`, and from protocol 7.47 on for a daemon that has `CAP_SYS_ADMIN` and asks with `FUSE_HAS_SYNCFS`. Linux 7.3 speaks 7.46.

## The trial

Commit 68cf024c mounts as `fuseblk` on a loop device over 4 KiB of memory, and has the script (`tests/reproducers/fuseblk_trial.py`). The figures are from two runs on Linux 7.3, on a busy machine, with a store of 20 to 80 ms.

| | `fuse` | `fuseblk` |
| --- | --- | --- |
| Files that outlive a kill after `syncfs`: 602 open, one mapped, one with a deferred close | 0 of 604 | 604 of 604 |
| That `syncfs` takes | under 1 ms | 54 and 70 ms |
| `tarn mount`, median of seven | 154 and 107 ms | 139 and 126 ms |
| `syncfs` while the daemon is paused for 2 s | under 1 ms | 2.0 s |
| `umount -l` while it is paused for 2 s | 4 and 1 ms | 2.0 s |
| The mount table shows | `fuse.tarn`, the volume's URL | `fuseblk.tarn`, `/dev/loop0` |
| `st_dev` | 0:76 | 7:0 |

With stores that a quota had refused, `syncfs` gave `EDQUOT`, and the file's own `fsync` still failed afterwards. We ran neither an outage nor 1,000 loop devices.

## The options

| Option | Verdict |
| --- | --- |
| `fuseblk` for root | It works, and mounts as quickly. Rejected for the reasons below. |
| Keep one page dirty, and save everything when it is written back | `sync_inodes_sb` no longer waits for FUSE (`SB_I_NO_DATA_INTEGRITY`): in the first column a dirty page held nothing up. `syncfs` would return before the saving. |
| Store every `write` before it returns | Right everywhere, at a round trip to the store for each call. Not built. |
| **Answer SYNCFS, and ask for `FUSE_HAS_SYNCFS`** | Chosen at first. It changes nothing on today's kernels. |

- **A lazy unmount waits for a paused daemon.** `fuseblk` sends DESTROY and waits for the answer, in whichever process lets go of the mount last. That can be a container's exit. Detaching is how a stuck mount is cleared away.
- **The mount table changes.** `findmnt -t fuse.tarn` is documented and would list nothing. The volume's URL would be gone from `df` and `findmnt`, and from `MountEntry`, which the commands read.
- **It would be right only in places.** It needs `/dev/loop-control`, a node for each loop device and root in the first user namespace. A pod with only `/dev/fuse` and a mount without root have none of that.
  They would either be refused, or keep the bug behind a fallback, so that a program tested on a host loses data in a pod.

Both ways make a machine's `sync` wait for a paused daemon, as it does for a stalled disk or NFS server. That is the price of its saving anything. A running daemon gives a stalled `write` 40 s, so no user can hold `sync` up for good.
A `sync` also commits a rewrite that is half done, as on a disk.

## A second look: every place where `syncfs` can wait

`sync_filesystem` has four steps.

| Step | On a plain `fuse` mount |
| --- | --- |
| `sync_inodes_sb` | Wakes the flusher and returns, because of `SB_I_NO_DATA_INTEGRITY`. |
| `fuse_sync_fs` | Returns, unless `sync_fs` is set. We found no init flag but `FUSE_HAS_SYNCFS` that sets it. |
| `sync_blockdev` | There is no device. |
| `writeback_inodes_sb` | **Waits for one pass of the flusher.** That only submits dirty pages. But for a dirty *inode* it calls `fuse_write_inode`, which waits for a SETATTR. |

So we were wrong to think that only `fuseblk` can make it wait. Without the write-back cache, whose kernel would ignore other mounts' sizes, FUSE dirties no inode. But `generic_file_direct_write` does, if the file has
shrunk again by the end of the write. The toy server of commit 989bdb90 (`tests/reproducers/dirty_inode_trial.py`) brings that about, by holding a WRITE and two READs and answering them in a set order.
It takes 1 s over the SETATTR. In three runs on Linux 7.3, `syncfs` took under 1 ms before, **1.00 s** with the dirty inode, and under 1 ms after.

We have not built that into Tarn, so the bug is open by choice, and is not impossible to fix.

- **It rests on the order of steps inside the kernel.** Our first version held one READ, and failed silently, since Linux 7.3 passes over the pages twice.
- **The SETATTR does not say who wants it.** The flusher's timer and dirty mappings would bring the same one, and each would commit every half-done rewrite. To tell them apart takes a search of every thread's call.
- **Each use cleans the inode.** Another hidden inode must be dirty before the answer, and again whenever the kernel evicts one, and a `syncfs` in such a gap would still save nothing.
- **`sync` has no such step**, so it would stay as it is. A second, hidden `fuseblk` superblock should hear of `sync` without changing the mount table, but never of `syncfs`. We have not tried that.
- **The kernel takes a dirty inode for its own bug.** `fuse_evict_inode` begins with `WARN_ON(inode->i_state & I_DIRTY_INODE)`, and an unmount evicts inodes before it syncs. So, by our reading, a plain `umount` would
  log a warning, and halt a machine that has `panic_on_warn`. To hold the inode open would keep the mount busy.

Nor is there a good way to refuse. A failed write-back of a hidden page would make `syncfs` return an error, by `s_wb_err`. But it would have to be set beforehand, so nearly every `sync -f` after a write would fail.

The chief objection to `fuseblk` stands too: no option or init flag that we know of turns its wait for DESTROY off.

## What was tested then

The handler has run only under the trial. No kernel here offers the flag, so its number comes from the kernel's patch. On a kernel that has it, `syncfs-saves-nothing` should hold.

## What we guessed wrong

We expected the loop device to slow mounting down, and the machine's `sync` to decide the matter. The first did not show, and the flag shares the second. We had overlooked the unmount.

## Building it after all

A `sync` that returns and has saved nothing is worse than a changed type, and root on a host is how the manual says to mount. So each objection got an answer, or is stated as a price.

| Problem | Answer |
| --- | --- |
| The URL would leave the mount table. | The table shows the path that `mount` was given. We make the node `s3:/bucket/volume` in a tmpfs that is in no tree, and mount from a thread that works there. A container's `/dev` then needs no loop nodes either. |
| An unmount waits for a paused daemon. | The sentinel aborts once an empty STORE to the root gives `ENOENT`, which means that the superblock has gone. `SIGIO` wakes it, at most once in 50 ms. A timer would wake idle mounts, `poll` would be woken by every request, and an invalidation would void replies. |
| The type changes. | It is `fuseblk.tarn`, and the changelog has the step. A read-only mount has nothing to save, and stays `fuse.tarn`. |
| It is right only in places. | Elsewhere the mount is as before, its type and its log say so, and `syncfs-saves-nothing-without-a-loop-device` stays open. So it is for a URL with a part of over 255 bytes. |

Reading the code showed four things that the trial had missed.

- **A killed container could never end.** A dying process leaves its mount namespace in work that runs before the closes of its files. The last one would wait for DESTROY while it still held the connection, and could not be killed.
  So whatever holds the connection also holds a descriptor of the namespace: the daemon, the sentinel and a bequest. Without those, `killed-container-never-ends` hangs until it aborts the connection.
- **The daemon's private second mount** cannot be made from the connection, since the kernel looks for a `fuse` superblock. It is made from the device.
- **The preloaded library** took any major number but 0 for a disk's, and would have stopped answering.
- **The handler asked the steward**, though nothing was unsaved. A machine's `sync` comes to each of its mounts in turn, so it now asks nobody in that case.

These figures are from Linux 7.3 on a busy machine without udev, with a store of 20 to 80 ms. One build ran alternately with and without `CAP_MKNOD`.

| | `fuse` | `fuseblk` |
| --- | --- | --- |
| `tarn mount`, median and worst of 15 | 126 and 161 ms | 132 and 163 ms |
| `tarn umount` | 56 and 90 ms | 61 and 92 ms |
| 25 mounts at once, the medians of three runs | 133, 136 and 145 ms | 133, 154 and 147 ms |

We have not run 1,000 mounts, or a machine with udev. The device is empty, so that there is nothing to probe. The kernel keeps a freed loop device for the next user. `fuse_bdi_init` gives both types the same settings for write-back.

**One wait has no bound.** A machine's `sync` waits for as long as a daemon is paused. The sentinel could answer SYNCFS only by reading every request before it, and could give those back only by RESEND, which also repeats
those that the daemon has begun. The kernel's own timeout aborts the connection, and would do so for a long wait for a lock. `sync` has no way to fail, so a bound would also bring the false success back.

## Which kernels pass it on

Two things above were wrong.

- **`FUSE_HAS_SYNCFS` is not bit 43.** That was its number in an early patch. Bit 43 became `FUSE_HAS_IO_URING_BUFPOOL`, and the patch that was applied for protocol 7.47 has bit 44. So we were asking for another feature, wherever it was offered.
- **`fuseblk` has not always been enough.** The kernel's commit d3906d8f3cee, "fuse: enable FUSE_SYNCFS for all fuseblk servers", came with Linux 6.18. Before that a mount with a loop device saved nothing either, and its log did not say so.

We could have asked for bit 44. But we found it in no released kernel, so it can move again and cannot be tested, and it needs much the same privilege as a loop device. So Tarn asks for no flag.
A mount counts as hearing of `syncfs` only if it is a `fuseblk` one and the kernel speaks protocol 7.45, as 6.18 is the first to do. A vendor's older kernel that has the commit is taken not to, which costs only [a flag](best-effort-mounts.md).
