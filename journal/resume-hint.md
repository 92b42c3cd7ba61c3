# The resume hint holds copies, not addresses

**The problem.** Read-ahead cannot help a program that reads 2,000 files scattered over a workspace,
one after another. In the [simulation](read-ahead.md) that is 90 s with none, and 14 s at the price
of fetching everything. But a resume mostly reads what the last one did. So each mount tells the
steward which chunks it read, and the last to leave saves that for next time.

**First design: a list of places** (built in `13387a7`, replaced in `d61c0f4`). The hint listed chunks
in the order read. A mount fetched along it 60 requests at a time, and had to earn each request by
reading hinted chunks, so that a storm of mounts that read one file would not replay it. Upkeep had
to report every chunk that it moved, or the addresses went stale.

It was fast enough, and on a real mount it downloaded the workspace. The benchmark's small files
compress to about 1 KB, so 2,000 of 50,000 touch nearly every 32 KiB span. Smaller spans would only
have traded the bytes for 2,000 requests.

**Second design: copy the chunks.** At the pause the steward writes their frames into one object, in
the order read. The next resume loads its table and redirects reads there. The scattered reads are
now sequential, so plain read-ahead serves them, and the scheduler, its credit and the tracking of
moves were all deleted. A frame is checked against its chunk's id, so a copy cannot be stale.

| 2,000 scattered files, 7.5 MB, real mounts | places | copies |
| --- | --- | --- |
| the same files as last time: GETs, fetched | 59-75, 52-56 MB | 5, 4.3-6.4 MB |
| time | 2.6-2.7 s | 2.9-4.0 s |
| half of them new: GETs, fetched | 72-76, 57-58 MB | 66-67, 61-62 MB |
| time | 3.3-5.0 s | 5.4-6.4 s |

Those are two alternating runs each of `tarn-bench micro scattered scattered-changed`, with kernel
caching off, on a machine so overloaded that the times are mostly waits for a processor. With kernel
caching, and still at a load of 100 on 32 cores, copies took 0.8-1.9 s, and 4.1-5.1 s with half the
files new. On the paused clock, where only the store counts (200 MB of 4 KB chunks):

| waits, requests, fetched | no hint | places | copies |
| --- | --- | --- | --- |
| 1,000 chunks, in the same order | 689, 576, 613 MB | 13, 571, 46 MB | 3, 4, 4 MB |
| shuffled | | 15, 559, 51 MB | 5, 5, 4 MB |
| 300 chunks, none of them hinted | 230, 195, 166 MB | 228, 263, 179 MB | 230, 196, 166 MB |
| half of them hinted | | 142, 389, 118 MB | 133, 112, 110 MB |

Read-ahead changed a little between the two columns, which is why the third row differs. The first
row's 613 MB is a cache smaller than the workspace, thrashing.

**Why copies.** A tenth of the bytes and requests, and less code. They lose on real mounts when half
the working set is new, because downloading everything had fetched the new files too. That is luck
that a 30 GB workspace would not have.

**Bounds and decay.** A hint holds at most 16,384 chunks and 16 MiB, none over 256 KiB. A chunk is
dropped by the third hint in a row that has not seen it read. A session that reads under 16 chunks,
or would change under a sixteenth of the hint, saves nothing, so a storm makes no PUTs. Nor does one
that reads under a sixteenth of it and under 128 chunks: three such glances used to erase it. The pause
gathers for at most 2 s and keeps what has arrived.

**What it costs.** Up to 16 MiB of storage, in which a deleted file's bytes can linger. A mount that
crashes loses its unsent reports, and a steward those it had collected; one that leaves passes them
on. Reads of large files are not hinted: in the main job they leave the cold test phase
0.15-0.45 s behind the warm one.
