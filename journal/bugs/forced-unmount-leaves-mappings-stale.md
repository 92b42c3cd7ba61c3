# A forced unmount leaves mappings stale (partly open)

**Found by** a tester of the clients, as an old answer from LMDB in a run with faults. It shows on f13bc70f too.

**How it showed.** `umount -f` of a mount in use failed with "target is busy". Its programs' mappings then showed old bytes for ever, while another mount took their database over.

**Cause.** `fuse_umount_begin` aborts the connection before the kernel finds the mount busy. No notification is taken after that, so the daemon's and the sentinel's drops did nothing.

**Fix.** `fuse_file_mmap` drops a file's pages whenever a direct handle is mapped, and sends no request. So a daemon whose connection has ended borrows a descriptor of each file that had pages from a program that has one, with `pidfd_getfd`, and maps it (`linux/src/aborted.rs`).
The next use of a mapping then gives `SIGBUS`, as after a kill. The daemon acknowledges no alert meanwhile.

**What is left.** A file that the daemon has not yet opened itself (see below), and of which no program has a readable descriptor, or only one that the daemon may not trace or cannot find within 1.6 s. Also an abort whose daemon is killed or paused before it has acted, and before its sentinel has.

**Why we thought that no daemon can drop those pages**, from the source of Linux 6.12.124. A second reader found that step 5 does not hold: see below.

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

**A second reading**, of `file.c` and `inode.c` at 493ef1ab of the FUSE maintainer's tree. Steps 1 to 4 stand. But step 5 costs only write leases, and those can be refused with a clear error. **So this is not impossible.**

- A mapping holds its file open. Beside one with no descriptor, `F_SETLEASE` with `F_WRLCK` gives `EAGAIN` already. We ran that on 7.3. So in this very case the daemon's own open would take nothing from anybody.
- With one more descriptor held by any process, today's daemon gave this case's program `SIGBUS`. We ran that once too.

This was the way that remained:

1. Before it first fills a file's pages, the daemon opens that file for reading, by its handle, on a private copy of the mount. dc450a44 had such an open. It answers that OPEN itself, with a direct handle that counts for nothing.
2. It gives the sentinel a copy, and closes both at the RELEASE of the last other handle. After an abort, either of them maps the descriptor, and needs no look through `/proc`.
3. That open would break a write lease, and `SIGIO` would kill its holder. So it either comes before the answer to the file's first OPEN that can read, which refuses all write leases with `EAGAIN` and slows every open, or is left out while `/proc/locks` shows one, which is a race.

The first is complete, and withdraws leases that no other mount's open ever broke. Both need `CAP_SYS_ADMIN` and `CAP_DAC_READ_SEARCH`, a descriptor for each such file, and that watchers hear one more open and close.
[Mappings by passthrough](unseen-read-into-mapping-lost.md#the-design-that-is-not-excluded) would mend it too, since `umount -f` aborts only the visible connection.

**The second fix** is that way, but late: the daemon opens a file one or two seconds after its first page (`fuse/src/kernel_cache/kept_files.rs`, `linux/src/own_calls/keeper.rs`). The other forms were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Open it before its first page | A compiler maps hundreds of files, and would wait for each open. That open's GETATTR can wait for the very page. And a look at `/proc/locks` took 39 ms, so it must serve many files. |
| Give the sentinel a copy | It would cover a paused daemon, but every close would then need the sentinel too. |
| `MADV_PAGEOUT` for the first seconds | Each page that read-ahead has cached would have to be faulted in first, and nothing says which those are. |

The descriptors are in the table of one thread, which ends with the last of them. They die with the daemon, and an heir opens its own.
At first the open's GETATTR showed the kernel a written file's new time, which dropped its pages and failed `msync-spoils-a-direct-read-into-its-mapping`. The kernel is now made to discard that reply.

Watchers at first heard that open and its close, [which a tester found](../attacks/pins-and-kept-files.md). The descriptor now comes from fanotify (`linux/src/own_calls/unheard.rs`).

**Cost.** An open for each file that has had pages for that long, and at most one look at `/proc/locks` a second. Neither was timed. One look through all processes' descriptors when a connection ends while files have pages.

**Tests.** `forced-unmount-leaves-mappings-stale` and `forced-unmount-leaves-a-long-closed-files-mapping-stale`. `forced-unmount-leaves-a-closed-files-mapping-stale`, which unmounts at once, is expected to fail.
