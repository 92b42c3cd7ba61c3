# A forced unmount leaves mappings stale (partly open)

**Found by** a tester of the clients, as an old answer from LMDB in a run with faults. It shows on f13bc70f too.

**How it showed.** `umount -f` of a mount in use failed with "target is busy". Its programs' mappings then showed old bytes for ever, while another mount took their database over.

**Cause.** `fuse_umount_begin` aborts the connection before the kernel finds the mount busy. No notification is taken after that, so the daemon's and the sentinel's drops did nothing.

**Fix.** `fuse_file_mmap` drops a file's pages whenever a direct handle is mapped, and sends no request. So a daemon whose connection has ended borrows a descriptor of each file that had pages from a program that has one, with `pidfd_getfd`, and maps it (`linux/src/aborted.rs`).
The next use of a mapping then gives `SIGBUS`, as after a kill. The daemon acknowledges no alert meanwhile.

**What is left.** A file of which no program has a readable descriptor, or only one that the daemon may not trace or cannot find within 1.6 s. Also an abort whose daemon is killed or paused before it has acted, and before its sentinel has.

**Why no daemon can drop those pages**, from the source of Linux 6.12.124. No second reader has checked this.

1. It cannot prevent or delay the abort. `fuse_umount_begin` spares only a connection with `no_force_umount`, which only virtiofs sets, and sends nothing first.
2. Afterwards the kernel takes no notification, and fails every request. Of the places in `fs/fuse` that drop a living inode's pages, only two come before a request has succeeded: `fuse_file_mmap`, and a write in `fuse_direct_io`. Both need an open file.
3. It can get none afterwards. An open, by `/proc/PID/map_files` too, sends an OPEN, and `pidfd_getfd` needs a descriptor.
4. It can borrow none before. The program's descriptor does not exist yet during the OPEN, `mmap` sends nothing, and the descriptor has gone by the FLUSH.
5. An open file of its own, from before, would count in `check_conflicting_open`. So no program could have a write lease on a file that has pages, and one that had it already [died of `SIGIO`](direct-read-into-mapping-lost.md).

What remains is to act on the programs, and none of that is both complete and safe:

| Option | Why not |
| --- | --- |
| `process_madvise` with `MADV_PAGEOUT` | It would pass this case. But it passes over pages that two processes map (`folio_likely_mapped_shared`), that are locked, or that are cached and not yet mapped. |
| Kill whoever maps the file | It would destroy the unsaved work of programs that never touch their mapping again. A signal that can be handled would not stop the others. |
| Have each call `mprotect`, by `ptrace` | A program that is being debugged cannot be traced, and a seccomp filter may kill one for that call. |

A daemon that is paused or killed at that moment can do none of these.

**Cost.** One look through all processes' descriptors when a connection ends while files have pages.

**Tests.** `forced-unmount-leaves-mappings-stale`. `forced-unmount-leaves-a-closed-files-mapping-stale` is expected to fail.
