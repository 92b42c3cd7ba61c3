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

**A refusal, and no cure.** Each different file now counts against [a budget](../memory-budget.md), and a user's open gives `ENFILE` at about 108,000 of them. The daemon of the case then has 699 MiB.

**Test.** `many-written-open-files-exhaust-memory`, which is a long one.
