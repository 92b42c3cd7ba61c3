# Three million files: memory, and scattered reads

## The problem

On such a volume a8b8603e's daemon took 2.1 GB after a walk, and its export 5.7 GB. A tenant that made 300,000 long symbolic links took its daemon to 784 MB. The aim for each was 512 MB.
And 200 cold reads of scattered small files fetched 314 MB, of which the aim was a tenth.

Every figure below is one run, on a busy machine, with a store of 20 to 80 ms. Memory is the peak resident size, and every file was checked.

## The daemon

| MB | A walk of 3M files | 300,000 links of 4,000 random digits |
| --- | --- | --- |
| Before | not run again | 997 |
| The kernel is told to forget unused inodes beyond 100,000 | 793 | 570 |
| And the records are boxed | 446 at 900,000 files, and rising | 533 |
| **And freed pages are given back after each shedding** | **308** | **560** |
| In place of that, two heaps for all threads | 166 at 900,000 files | not run |

**The walk meets its aim, and the links miss it by a tenth.** They reach 250 MB within 30,000 links, so the rest seems to be the caches and the buffers of checkpoints. The walk's floor is about 190 MB: the caches' 130, and 60 for the records.

We expected the cap on inodes to be enough. But each thread that answers a lookup has a heap of its own, which keeps as much as it has ever held.
Fewer heaps save the most, but every request would then share their locks, which we did not time. Giving pages back costs nothing until a tree is that large.

## Export

An export needs the whole tree, to find what can be reached and to assemble it from the leaves up. It now keeps that in a database (redb), which moves from memory to a nameless file in the target at 48 MB.
**Three million files took 394 MB**, and 266 s on this busy machine; we did not time the old build beside it. Its largest directory or file must still fit in memory.

Reading the index again for each step would need no notes, but a compaction may delete it meanwhile. `/tmp` is often memory, or read-only.

## Scattered reads: fewer bytes cost more time

| A miss fetches: of the index; of a pack | MB | GETs | s |
| --- | --- | --- | --- |
| **1 MiB; 128 KiB once reads prove scattered, as now** | 249 | 269 | 16.6 |
| The same, never listing the small files | 243 | 261 | 16.4 |
| 128 KiB; 64 KiB | 49 | 473 | 25.7 |
| 64 KiB; 32 KiB | 29 | 518 | 28.7 |
| 32 KiB; 32 KiB | 19 | 549 | 29.7 |

The last three rows set `block` in `chunks/src/read_ahead.rs` to constants, and read no further ahead in the index. **A tenth of the bytes is easily had, and we chose not to have it.** It takes 1.7 times as long and twice the requests,
since a megabyte of this 100 MB index often answers a later read. A store charges for requests, and not for bytes within its region. The floor is one trip for each read, or 10 s.
