# Many open files take a daemon beyond 1 GiB

**Found by** a tester of limits.

**How it shows.** With 160,000 new files open, and a byte written to each, the daemon has over 1 GiB.

**Cause.** A heap profile of 16,000 such files (jemalloc's, preloaded) shows that the cost is that of having a file open at all, and not that of its write:

| Part | Bytes a file |
| --- | --- |
| The adapter's inode, with its `WriteCalls` and `Bypass` | 2,300 |
| The filesystem's `OpenFile` and handle | 1,500 |
| The mirror's node, and its record of the reply | 700 |
| The write | 440 |
| The adapter's handle | 310 |

**Still open.** No fix was built. The profile rules out the one that was suggested, since committing early would save less than a tenth. The documented 524,288 files fit in 1 GiB only at about 1,500 bytes each.
That needs a file's locks, channels and staged writes to be made on first use and dropped when it is idle, in both layers. Refusing beyond about 100,000 different files would be simple, but would lower a documented limit.

**Test.** `many-written-open-files-exhaust-memory`, which is expected to fail.

**A lower limit was built and taken out again** (a14f243a). At 100,000 open files for a user, a daemon took 730 MiB. But the last release promises 524,288, and the memory harms no data.
