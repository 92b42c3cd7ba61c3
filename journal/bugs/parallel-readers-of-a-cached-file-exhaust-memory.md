# Parallel readers of a cached file exhausted memory

**Found by** a study of large files: on four cores, eight readers of one file of 4 GiB took a daemon to 3 GB.

**Cause.** A stream has its next chunks decoded ahead, each by a task that holds the chunk's bytes while it queues for a processor. The readers decode for themselves, and so overtake that queue. Nothing bounded it.

**Fix.** At most 16 chunks are decoded ahead at once, and any other is left to its reader. To decode nothing ahead would bound it too, but took a lone reader from about 1,500 MB/s to 1,150 in that study. We did not time the bound.

**Test.** `parallel-readers-of-a-cached-file-exhaust-memory`, with 1 GiB on three cores. The daemon reached 1,297 MiB before, and now stays under 500.
