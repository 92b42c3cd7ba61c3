# A forced unmount leaves mappings stale (partly open)

**Found by** a tester of the clients, as an old answer from LMDB in a run with faults. It shows on f13bc70f too.

**How it showed.** `umount -f` of a mount in use failed with "target is busy". Its programs' mappings then showed old bytes for ever, while another mount took their database over.

**Cause.** `fuse_umount_begin` aborts the connection before the kernel finds the mount busy. No notification is taken after that, so the daemon's and the sentinel's drops did nothing.

**Fix.** `fuse_file_mmap` drops a file's pages whenever a direct handle is mapped, and sends no request. So a daemon whose connection has ended borrows a descriptor of each file that had pages from a program that has one, with `pidfd_getfd`, and maps it (`linux/src/aborted.rs`).
The next use of a mapping then gives `SIGBUS`, as after a kill. The daemon acknowledges no alert meanwhile.

**What is left.** A file of which no program has a readable descriptor, or only one that the daemon may not trace or cannot find within 1.6 s. Also an abort whose daemon is killed or paused before it has acted, and before its sentinel has.

| Option for those | Why not |
| --- | --- |
| Open the file again, by `/proc/PID/map_files` | That sends an OPEN, which fails. |
| Keep a descriptor of every file that has pages | Such an open [broke its program's lease](direct-read-into-mapping-lost.md), and the file's release would never come. |
| `process_madvise` with `MADV_PAGEOUT` | It passes over pages that two processes map, and those that are cached but not yet mapped. Not built. |
| Signal whoever maps the mount | It would kill programs that never touch their mapping again. Not built. |

**Cost.** One look through all processes' descriptors when a connection ends while files have pages.

**Tests.** `forced-unmount-leaves-mappings-stale`. `forced-unmount-leaves-a-closed-files-mapping-stale` is expected to fail.
