# Large files: small reads, decoding ahead, and compressing beside the tasks

## The problem

A random read of 4 KiB loaded and checked a whole chunk of 1 MiB, and a file of 1 GiB did not stay in a cache of 2. The aims were 20,000 such reads a second, and three and four times the old rates for a write and a warm read.
**All three are missed.** Random reads gained twentyfold, and the other two by about a third.

## What each change gains

`tarn-bench micro large large-compressible` on an idle machine of 32 cores under Linux 6.18, with both builds made without LTO. Each cell has the median and the range of three alternating runs, and every byte was checked.
The second row is 1e56293c, and those below it are that build with one change undone. The random reads last for 5 s, and include each chunk's first decoding.

| | Write, MB/s | Warm read, MB/s | Random reads a second |
| --- | --- | --- | --- |
| a8b8603e | 301 (295 to 308) | 604 (585 to 620) | 504 (464 to 740) |
| **Every change** | 419 (407 to 438) | 782 (762 to 878) | 10,179 (8,459 to 10,215) |
| No decoding ahead, and 32 uploads at once for 20 | 411 (404 to 444) | 657 (631 to 690) | 8,794 (8,252 to 9,685) |
| Sets of 8 slots, and no reuse of packs' buffers | 465 (432 to 474) | 639 (639 to 674) | 359 (206 to 2,041) |
| Bytes that compress to half: a8b8603e | 335 (332 to 341) | 516 (470 to 533) | 735 (593 to 778) |
| The same, with every change | 495 (495 to 502) | 704 (696 to 709) | 6,186 (6,167 to 7,619) |
| The same, compressing among the tasks | 329 (320 to 329) | 757 (649 to 782) | 6,453 (4,928 to 6,569) |

Two rows vary one thing about writes and one about reads, which different mounts do. A cold read stayed at about 490 MB/s. The writer's peak memory rose from 149 to 190 MB.

- **A small read takes one span from the disk cache** (`chunks/src/peeks.rs`). That cache is not trusted, since another mount may have filled it from a bad peer. So decoding a chunk leaves a checksum of each span in memory.
  The read uses `RWF_NOWAIT`, and so needs no other thread while the kernel has the page. A checksum for each span in the format would help cold reads too, but not old volumes or compressed chunks.
- **A compressed chunk is unpacked onto the disk at its first small read.** Such a copy takes only idle slots. Otherwise a file that fits only while compressed would push itself out, and reads of 1 ms would become reads of 50.
- **Sets have 32 slots.** Without that the first change gains nothing, since a few misses to the store take all the time.
- **Packs are compressed, and a stream's next chunks decoded, on up to four other threads.** Compression used to share two threads with the protocol.

Two later changes are not in the table: a stream now leaves the checksums too, and a read leaves a tag alone if that is under a minute old.

## What lost

Faulting in each pack's new buffer was a quarter of a write's profile, so 1e56293c reuses them. That saved about 0.8 s of processor for each GiB, but no time, and we took it out. More uploads at once gained nothing either: we had wrongly taken that window for the limit.

## The roofline

By the profile of a busy machine, the kernel takes about 0.45 ms to copy a reply of 1 MiB, a page at a time. That allows one reader about 2,300 MB/s, which is the aim itself. A read now takes 1.3 ms.
The rest seems to be wake-ups, and the look at the caller by which a large call is shown one commit. A write pays the same for each piece. A round trip for 4 KiB takes 30 to 50 µs, which allows 20,000 to 30,000 a second.
