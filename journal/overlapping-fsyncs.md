# Threads that fsync one file at once

**Problem.** With `tarn-bench busy --overlap-fsyncs`, an append and fsync has a p99 of three times a
raw PUT's, against a target of 1.5. A mount's busiest log takes six fsyncs a second.

**Cause.** Linux holds a file's lock while FUSE answers an fsync, and every write takes that lock.
So a second thread's bytes do not even reach Tarn until the first thread's PUT has landed. An fsync
that an earlier commit covers already returns at once, but waiting writers are let in one at a
time, so there is seldom one.

**Tried**, on 25 machines, 15 s each, with a raw PUT's p99 at 87 to 89 ms:

| | p50, ms | p99, ms | PUTs a second |
| --- | --- | --- | --- |
| as it is | 81 | 297; 227 in an earlier run | 109 |
| `FOPEN_PARALLEL_DIRECT_WRITES` | 82 | 299 | 111 |
| a lane each, raced: the shortest hold that we can buy | 66 | 195 | 1,121 |

The flag lets writes share the lock with each other, never with an fsync, and not if they append.
Both were one-line changes, and neither was committed.

**The floor.** A queue with these arrival rates and commit times has a p99 of 200 ms. If every
waiting writer could join the next commit it would still be 146, and 127 on a lane each, because a
write waits for the rest of one PUT and then for its own. The target is 125.

**Not built:** giving each open of a file a kernel inode of its own, and so its own lock. It would
pass this benchmark, which opens the log each time, and do nothing for threads that share a
descriptor. It would also split the page cache and shared mappings.

We looked again once every descriptor that only writes had become direct. An append takes the same lock either way, and
the p99 was 235 and 263 ms. The floor holds for any design in which the two threads share a kernel inode, so we built no other.

**Choice.** Leave it, and say so in [the semantics](../docs/semantics.md).
