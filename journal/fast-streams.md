# Large files: a window that follows the rate, and a cache that follows its disk

## The problem

A cold read of a large file stopped at 500 to 600 MB/s for a whole mount, however many programs read it. A write took 5 s of processor for each GiB, a second read fetched part of the file again, and a database was uploaded 7.8 times over.
The aims were twice JuiceFS's rates or 80% of the store's, 2 s a GiB for a write, no second fetch, and 3 times.

## Where it stands

`tarn-bench micro large large-raw` on an idle machine of 32 cores, with 1 GiB that does not compress, builds without LTO, and every byte checked. Each cell has the range of three alternating runs. JuiceFS 1.4.2 has its defaults.

| | Write, MB/s (processor, s) | Cold read | By 16 readers | Second read, MB/s | Peak memory, MB |
| --- | --- | --- | --- | --- | --- |
| The store, in 64 requests of 4 MiB at once | 1,110 to 1,173 | 2,242 to 2,429 | | | |
| JuiceFS | 459 to 514 (1.8 to 2.1) | 287 to 302 (1.8 to 5.3) | 1,157 to 1,221 (2.2 to 2.6) | 3,622 to 4,377 | 422 |
| e47d27c6 | 441 to 449 (4.9 to 5.4) | 504 to 505 (3.5 to 3.9) | 579 to 644 (3.8 to 4.1) | 796 to 915 | 307 |
| The window, the looks and the buffers | 462 to 522 (4.0 to 4.4) | 786 to 888 (2.3 to 2.6) | 816 to 827 (2.8 to 2.9) | 1,116 to 1,201 | 369 |
| The same with 4 GiB and unsigned payloads | 513 to 555 (3.3 to 4.2 a GiB) | 879 to 1,025 (2.2 to 2.5) | 992 to 1,067 (2.6 to 2.9) | 1,112 to 1,381 | 467 |

The second read of 4 GiB fetched nothing in two runs, and 214 MB in one.

So one reader gets 2.8 times JuiceFS's rate, which meets that aim. **Sixteen readers get 0.7 of JuiceFS's, and a write the same as JuiceFS for twice the processor time: both are missed.** The store is not the limit of either.
Sixteen readers of 4 GiB made over 3,000 requests, so their window stayed small. We take the one thread that writes the disk cache for the cause, but have not shown that.

Three changes came after those runs: the writing thread's taking of batches, the sample, and encoding into the pack. **They have not been timed on an idle machine**, and on three busy cores any gain was lost in the noise: a write took 3.9 to 4.5 s a GiB, signed or not.
There, 4, 64 and 256 cold readers of 1 GiB took the daemon to 387, 326 and 358 MB. A file of 30 GB has not been tried.

## Reads

**The window was the first limit.** A stream gets one window for each trip of its slowest request, and 48 MiB in 90 ms is what we saw. The window now holds what has arrived in the last 300 ms, from 48 to 192 MiB, so a short or slow read fetches no more than it did.
Requests grow with it, up to a pack. A pack of four chunks is 36 bytes longer than a stripe, and those bytes used to take a request of their own. The frames wait as slices of their replies, outside the cache of spans, which spares two copies.

**By itself that gained nothing**: on three busy cores a cold read went from 465 to 369 MB/s, and a warm one was no faster than a cold one. `dd` read the same file at 2,000 MB/s, and a loop around `read` at 520.
`dd` aligns its buffer. Any other buffer of 1 MiB spans 257 pages, so the kernel sends two pieces, and each piece had another thread look at the caller in `/proc`.
Now a call's first piece is taken to be its first, and a last piece gets that look only if the file has had a commit since. On those cores a warm read went from 315 to 1,206 MB/s, and a cold one to 782.
The middle pieces of a call of over 2 MiB are still looked at.

**What lost.** With a peer, the wide window fetched twice: a peer takes 16 MiB at a time, and in a test of two mounts 18 requests became overdue in its queue and went to the store as well.
So the window grows only on a volume's only mount. To go to the store directly would cost 25 mounts 25 times the bytes. Four runtime threads for two gained nothing.

## The disk cache

- The window shrinks as the disk's backlog grows, so a stream slows to the disk's rate, but not below what the least window gives. Only then are spans dropped. A read finds the spans that are still queued.
- Consecutive slots are written by one call, and the writing thread takes the next batch itself.
- The default size is up to a quarter of the disk. It is a power of two, since mounts must agree on it and a pool's size keeps changing.
- A cache that had no room to grow used to stop writing altogether, which a larger default would have made common. It now replaces the slots that it has.

## Writes

By the profile, SHA-256 was 19% of the daemon's time, copies 19%, page faults over 20% and zstd 5%.

- A payload is not signed over TLS. `tarn store` has no TLS, so the benchmark sets `AWS_UNSIGNED_PAYLOAD` to show that.
- A chunk and a pack grew by doubling, and each pack was mapped afresh. They are now given their size once, from the heap, and a frame is encoded straight into its pack.
- A chunk of a large file is compressed only if a sample of it shrinks. That misses a repeat of noise that lies far apart.

**The rate did not follow.** Neither 40 uploads for 20, nor four runtime threads, nor an unsigned payload moved it out of its range of 450 to 550 MB/s, which is JuiceFS's too. What is left is in series with the program:
the kernel's copy, two of ours, and for each call of two pieces a dozen reads of `/proc` and two changes of thread, by which [a killed write is kept whole](../crates/fuse/README.md). We did not touch those.
Unlike JuiceFS, a mount also puts what it writes in its disk cache, and new pages for that were up to a fifth of the profile.

## A database

Each `fsync` of 100 pages sent its 400 KB up to seven times, since a raced copy was priced as one request whatever its size. It now costs one request for each 64 KiB. Smaller commits, which are the main job's, are raced as before.

| 10,300 pages of a file of 512 MiB (`micro database`, one run on three busy cores) | Uploaded over written | PUTs for each `fsync` | 100 pages and `fsync`, ms (rough) |
| --- | --- | --- | --- |
| Before | 7.80 | 6.96 | 62 |
| After | 2.00 | 1.23 | 70 |

Two is the floor: once in a segment, and once in a pack. The price is the wait that racing had saved. A third run took 77 ms.

**Fragments are not merged.** Extents are leased, so a compaction may move and hollow chunks but not replace them. Merging needs a writer with the file's token, and was not built. A cold read of that file still gave only 120 to 140 MB/s, for 6 s a GiB.
Its profile is flat, with copies first: each page is copied out of its chunk and again into the reply. A step of the window used to skip whatever lay beyond 256 extents, and mending that gained nothing that we could measure.
