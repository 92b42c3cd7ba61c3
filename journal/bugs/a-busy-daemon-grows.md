# A busy daemon seemed to grow without bound

**Found by** the first hunt, at ae38934.

**How it showed.** One daemon grew from 650 to 1,080 MB in 14 minutes of ordinary work. There was no profile of it, and we have not reproduced that size.

**What was measured.** Two mounts wrote and read each other's files, and a third had inotify watches, on 32 cores. `heaptrack` showed what each had allocated.

| Work | Resident | What grew |
| --- | --- | --- |
| 160,000 small files made, renamed, locked, mapped and removed in 8 minutes | 125, 79 and 50 MB, still rising slowly | The caches of chunks and of index blocks, which stop at 96 and 16 MB. After 60,000 files no other table held over 3 MB. |
| git, SQLite, `cc`, `tar` and files of up to 10 MB, for 4 minutes | 330 and 370 MB, level for the last minute; the watcher 18 MB | The same caches, and writes on their way to the store. One writer's heap peaked at 176 MB. Once it was idle and had emptied its caches, 1.6 MB were left. |

**Cause.** No leak was found. What is resident beyond the heap is probably what glibc keeps of freed memory for each thread, which [an idle mount gives back](../idle-memory.md).
The watcher's `digests`, which was suspected, no longer keeps an inode that has no name (`an_inode_with_no_name_is_not_remembered`).

**Not covered.** Neither run had faults, and neither lasted for hours.
