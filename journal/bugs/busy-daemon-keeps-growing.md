# A busy daemon keeps growing

**Found by** a tester of f13bc70f, as a lead, and then shown by an hour of steady load at dc450a44.

**How it showed.** Three mounts replaced the same 200 MB of files 726,000 times, on a busy machine. No call failed.

| Anonymous memory in MiB, at minute | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first mount | 249 | 342 | 394 | 396 | 433 | 450 | 484 |
| The second | 182 | 272 | 305 | 325 | 332 | 349 | 376 |

**Cause.** A second run, of 18 minutes, read glibc's `mallinfo2` in the first mount's daemon. What was in use stayed between 169 and 186 MiB, while the free memory in its arenas went from 146 to 304.
So over that time it is fragmentation, and no leak.

**Fix.** `tarn/src/idle.rs` trimmed the heaps only when a mount was idle. It now does so every 15 s on a busy one too, on a spare thread. Another allocator was not tried.

| With that, over 740,000 saves, at minute | 1 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first mount | 161 | 270 | 315 | 290 | 287 | 332 | 302 |
| The second | 149 | 223 | 244 | 252 | 249 | 268 | 240 |

The first one's median was 300 MiB in the middle third and 307 in the last, and the third mount's 232 and 245. So the case holds, but an hour cannot rule out a slower growth. The cost in time was not measured apart.

**Test.** `busy-daemon-keeps-growing`, which takes an hour.
