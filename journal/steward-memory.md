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

**First choice.** Leave it. Only one heap cures it, which confirms the cause, but then every thread of every mount allocates
under one lock, and that run was also the only one to fall seconds behind, though on a machine that other work was
using. A mount already [trims its heaps](idle-memory.md) after five quiet seconds. Where memory matters more than speed,
`MALLOC_ARENA_MAX=1` in a mount's environment does the same with no change to Tarn.

## A flood of extended attributes

That choice did not survive the hostile test. `full::tiny_and_huge_xattrs` took the steward past its bound of 1 GiB twice
(1,045 and 1,027 MiB), while the other mount stayed near 220. A fold or a merge passes buffers of up to 32 MiB through
whichever thread runs it, and glibc raises its threshold until such buffers come from that thread's heap and stay there.

| One run each, of a debug build on a busy machine | the steward's resident memory, highest sample in MiB |
| --- | --- |
| as it was | over 1,024 within about a minute |
| one heap for all threads | 376 |
| buffers of 1 MiB or more are mapped apart | 422 |
| **buffers of 4 MiB or more are mapped apart** | 528 |

The samples were sparse, so the last three are not peaks, but the test looks at the peak every 25 ms and those runs
outlasted the attack. We chose 4 MiB, because chunks then still reuse their memory and no lock is shared. It cost nothing that three
alternating runs could show: a sequential write ran at 488 to 653 MB/s against 502 to 504, a cold read at 462 to 640 against
532 to 632, and the small main job on five mounts took 0.65 to 0.67 s against 0.59 to 0.67. The large read's peak was about 200 MB against 173 to 191.
