# A busy daemon keeps growing

**Found by** a tester of f13bc70f, as a lead, and then shown by an hour of steady load at dc450a44.

**How it showed.** Three mounts replaced the same 200 MB of files 726,000 times, on a busy machine. No call failed.

| Anonymous memory in MiB, at minute | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first mount | 249 | 342 | 394 | 396 | 433 | 450 | 484 |
| The second | 182 | 272 | 305 | 325 | 332 | 349 | 376 |

**Cause.** A second run, of 18 minutes, read glibc's `mallinfo2` in the first mount's daemon. What was in use stayed between 169 and 186 MiB, while the free memory in its arenas went from 146 to 304.
So over that time it is fragmentation, and no leak.

**Still open.** `tarn/src/idle.rs` trims the heap only when a mount is idle. Trimming a busy one, and another allocator, were not tried.

**Test.** `busy-daemon-keeps-growing`, which takes an hour.
