# Hot keys: carry the batch instead of waiting for it

**Problem.** The starting design let an exclusive lease move only once the changes under it were
durable. That is one PUT for each move, so some 15 to 20 moves a second, and the brief has one file
written 100 times a second by 25 mounts. It also makes any reader of a fresh name wait 50 ms.

**Options.**

1. *Write back, then move the lease.* Built, as `TARN_EXPERIMENT=lane-each,write-back` in 303604d
   (removed in 6e99586).
2. *Move the operation* to the lease's holder, as the starting design proposed. Not built. It needs
   a second way to run appends, renames and reads, a record that makes a retry apply once, and
   rules for a sealed origin; and it helps only the operations that are taught to travel.
3. *Move the lease, and the undurable batch with it.* The holder offers its batches to the steward.
   The next holder is sent them, applies them, and stores them in any segment of its own ahead of
   its own changes. Nobody has to roll back: whoever has seen a batch can make it durable.

**Numbers.** 25 machines, one file appended to and closed 100 times a second and read as often, a
tenth of the usual other load, a lane each. Times from when the operation was due; one run each.

| | write p50 | write p99 | read p99 |
| --- | --- | --- | --- |
| write back | 24,181 ms | 35,909 ms | 3,297 ms |
| carry | 149 ms | 322 ms | 245 ms |

**Choice.** Carrying. It serves every operation alike, and the shared lane comes free: the
steward's mount simply carries everything on offer. A recall no longer depends on the store either,
so a mount that has lost only the store still hands its keys over.

## What went wrong

**Our first write-back measurement was no such thing.** It showed a p99 of only 250 ms, because at
full load the lane is shared, and closes had offered their batches before any recall came. Hence
`lane-each` above.

**Replace-by-rename collapsed** (p99 49 s) while appends kept up. A rename needs the name, and the
inode that the name refers to. By the time both were granted the name referred to another inode, so
the operation gave up what it had and queued again, and among 25 mounts it hardly ever won. The
rule "hold nothing while you wait" was a livelock. Now an operation keeps what it was granted while
it asks for what that reveals, at the front of the queue; such pins expire after 200 ms, which ends
any deadlock. Readers of a key also go together between two writers (d9efb46). p99: 496 ms.

**Then it collapsed again** (p99 2.1 s), when a fix for a kernel race made each withdrawal of an
open file's cached attributes take 12 ms. Files that other mounts keep changing or replacing are
now not cached at all. p99: 277 ms, and for appends 137 ms.

**Everybody carried everything.** At five times the brief's load the steward was sending 400 MB a
second. We blamed directory tallies, which lie between leased keys and so made wide grants look as
if they needed a batch; ignoring them changed nothing that we could measure. A grant also brought
*every* earlier offer. It now brings only what it depends on (41bf960): the p99 of a close at that
load went from 6.6 s to 0.4 s, in one run each, though another run of the old code had 0.24 s. The
steward still sends about 300 MB a second there, so carrying was not the larger part. We believe,
but have not shown, that the rest is peers fetching 32 KiB spans of its segments for small reads.
[It was](five-times-the-load.md).
