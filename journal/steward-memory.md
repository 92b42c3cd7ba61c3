# A steward that kept growing

**Problem.** At twice the brief's load, with six mounts, the steward went from 216 to 426 MB in eight minutes. We
could not tell that from a leak.

**It is not one.** We ran the same for 25 minutes, and asked glibc every two seconds how much was in use. About
40 MB of that figure is FUSE's buffers, which are mostly never touched.

| MB, after | 2 minutes | 8 | 16 | 24 |
| --- | --- | --- | --- | --- |
| the steward: in use | 130 | 160 | 166 | 173 |
| free, and kept by the allocator | 169 | 273 | 307 | 353 |
| resident | 265 | 416 | 453 | 499 |
| another mount: resident | | 166 | 184 | 196 |

A heap profile showed that what grows at first is the cache of chunks, up to its bound of 96 MB. The last megabyte a
minute we did not trace; the volume gained 36,000 extents in each.

The rest is the allocator. Glibc gives each thread a heap of its own, and keeps what it frees there. Folds and sweeps
pass tens of megabytes through whichever thread runs them, so each of the three heaps grows to hold them.

| Tried, one run each | resident in minutes 7 and 8: mean, most | |
| --- | --- | --- |
| as it is | 392, 405 | |
| buffers of 4 MB or more are mapped apart | 370, 382 | |
| a sweep's packs stay out of the cache | 370 at the end | |
| `malloc_trim` every ten seconds | 330, 378 | each took 12 to 30 ms |
| one heap for all threads | **223, 225** | the steward used 1.13 cores, against 0.96 and 1.00 |

**Choice.** Leave it. Only one heap cures it, which confirms the cause, but then every thread of every mount allocates
under one lock, and that run was also the only one to fall seconds behind, though on a machine that other work was
using. A mount already [trims its heaps](idle-memory.md) after five quiet seconds. Where memory matters more than speed,
`MALLOC_ARENA_MAX=1` in a mount's environment does the same with no change to Tarn.
