# How can a mount pay for what it uses, and what limits a busy workspace?

**The problem.** Every mount decoded and applied every batch, and the steward shared two threads with its own mount. Since [the second copy](second-copy.md#on-an-idle-machine), the busy workspace
had not kept up with four times its load. The target is ten times, with hashed names and a p99 under 200 ms.

**Both are still missed.** A mount now pays little for the others' load, but that was not the limit. **The limit is each mount's renames**, which the kernel runs one at a time.

## Where the time went

These are samples at 499 Hz, over 10 s of 25 mounts with hashed names at the usual load. The machine's load average was 60 to 210, and each column is one run, so differences of a third may be noise.
The readers' work is the same in all, and shows how much each run was inflated.

| | Before | Threads of its own, and fewer reviews | And selective mounts | And fewer tallies and alerts |
| --- | ---: | ---: | ---: | ---: |
| The other 24 mounts: following the steward | 1,384 | not separated | 654 | 305 |
| All their asynchronous tasks | 7,183 | about 5,740 | 5,981 | 4,154 |
| Their readers | 5,479 | about 5,150 | 7,008 | 6,486 |
| The steward's one task | 673 | 376 | 909 | 625 |
| Its whole daemon | 3,404 | 2,205 | 4,329 | 2,963 |

So selection moves some work onto the one task that cannot be spread. That task takes at least 50 µs for each operation here, not counting the allocator, whose stacks were lost.
It would fill a core at **no more than eight times the load**, which is an extrapolation. It has not been split by key range, since it is not what gives way first.

## What a mount is sent

| Option | Verdict |
| --- | --- |
| Send everything, and decode it lazily | Not built. The steward's traffic still grows with mounts times changes. |
| Send nothing until a mount needs any of it, and then everything | Not built. It helps only idle mounts, since a working one reads another's file several times a second. |
| The steward serves reads | Not built. It would need the index's blocks, and so would wait for the store. |
| **Excerpts ahead of each grant** | Chosen. A quiet volume still sends everything, since that costs it little, and its mounts keep their views across a change of steward. |

- **An excerpt is of a whole inode, and also precedes a batch that is carried.** Some reads take no lease. A batch on top of an inode that lacked an earlier one would show them a file that never existed.
- **The steward keeps one checkpoint's batches.** Otherwise every mount would have to switch to a cold index at its next grant.
- **A watch is found up to a second after it was added.** So a mount that asks for everything is also given the last 3.5 MiB of batches, with their ages. Beyond that its watchers are told to look again.
- **Tallies come only with all of a directory's names.** At first each name brought them, which was a dozen for each grant. The price is that a writer does not allow for the steps that it has not seen, so a busy directory's time runs ahead by 17 µs for each of those.
- **A `chmod` alerted every mount**, which was a second fan-out. A regular file's now goes only to those that have it open.

`tools/model/tests/selection.rs` breaks without any of its six rules. The simulator passed 4,000 fresh seeds at 0f8a0f11: 2,000 with a patch that made mounts always selective, 1,000 with one that switched every second, and 1,000 as it is.
With such a patch on earlier builds, 373 reproducers gave their usual verdicts. An earlier build failed one seed, 932000231, on the time of a directory whose `stat` had begun before the change. We take that for [the judge's fault](promise-checks.md#four-more-failures).

**Not measured:** a selective mount is sent the whole tail by a new steward, so a change of steward under load costs more than it did.

## The steward's threads

[Earlier helpers](many-mounts.md#on-25-machines) gained nothing, perhaps because the two busy threads still polled their sockets. Now each extra thread has a runtime of its own, and the sockets move too.
A second multi-threaded runtime would be simpler, but tokio panics if it gets no thread, and a running mount must survive that. The steward's daemon now passes two cores. What that gains by itself is not known, since those runs met our time limit.

## The renames

We guessed wrong: with both changes above, and a third of the machine idle, the workspace fell behind as before. Five mounts 2 ms apart, each with five times its share of the load, then showed why.
Renames had a median of 1,855 ms and other changes 17 to 29, where a8b8603e took 1.6 and 1. A rename between directories holds one lock for the whole mount, and also waits for both directories' locks. Every holder of those now waits for its keeper, and no single thread is in a burst.

**The roofline.** A mount makes 96 renames a second at four times the load, and 240 at ten. So each may hold the lock for 10 ms, or 4. With hashed names that must cover a round trip for the new name as well.

Threads that take turns at one of those locks now count as a burst once their waits fill an eighth of the time. In the same run, renames then took 8.2 ms. The price is that of any burst: a cut can lose their last 20 ms.
The rule was [narrowed](changed-tests.md#what-came-later) after the runs in this section, and has not been timed since.

It was not enough for 25 mounts. The builds took turns on 32 otherwise idle cores, for 10 s each, and every answer was right. Each cell lists every run.

    scripts/bench-hosts.sh --round-trip 0.3 busy --size small --seconds 10 --load 4 --tarn BUILD
    scripts/bench-hosts.sh --round-trip 0 busy --size small --seconds 10 --load 4 --hashed-names --tarn BUILD

| Four times the load | a8b8603e | Threads and selection (an earlier sitting) | All of it (0f8a0f11) |
| --- | --- | --- | --- |
| Every operation: median, ms | 9.6; 11.9; 7.6 | 1,281; 1,252; 923 | 690; 620; 338 |
| p99, ms | 400; 793; 361 | 4,863; 4,680; 4,339 | 4,717; 4,670; 4,190 |
| Those due in the last tenth: median, ms | 8.9; 12.6; 7.2 | 1,715; 1,600; 1,291 | 707; 570; 378 |
| Renames: median, ms | 9.5; 11.1; 7.5 | | 2,838; 2,604; 2,126 |
| Each other mount, cores | 0.69; 0.68; 0.67 | 0.55; 0.59; 0.59 | 0.56; 0.57; 0.59 |
| The steward's, cores | 1.62; 1.56; 1.58 | 1.89; 1.99; 2.02 | 1.86; 1.86; 1.89 |
| Hashed names: median, ms | 807; 155; 46 | | 364; 1,453; 175 |
| p99, ms | 4,257; 3,400; 2,552 | | 4,182; 5,797; 4,236 |

The cores are averages over runs that lasted longer, so they do not show a saving. At six times the load with hashed names, one run had a median of 3.9 s, and two met our time limit.
Renames still queue, and we have not found what holds their lock for 10 ms there. Our guess is the wait for the directories' locks, whose holders each need about ten wake-ups of a busy machine to hear from the keeper.
Ten times the load would need some 35 cores for the mounts alone, so only separate machines can show it.

### The steward's queue

That guess did not hold at a lower load. With 25 mounts at twice the load, a mount's threads were found waiting for a directory's lock in 0.4% of samples of their kernel stacks, and for the RENAME itself in 8.4%.
That request took 1.1 ms at the median, 3.4 at p90 and 8.6 at p99. The steward's one task already used 44% of a core, so it is nearly full at four times the load, and every copy waited in its queue.

Now the task that reads a link answers its copies (`steward/receipts.rs`). [We had rejected that](second-copy.md#where-the-cost-was), since a seal could overtake an answered copy. But the copy is queued before it is answered, so
it is ahead of its link's end, its maker's next join and the news of its death. Only a seal for silence has another cause, and that now stops the link's answers and waits for those copies. So the messages and the model are unchanged.
A copy also no longer wakes the steward, and its answer no longer wakes the maker's waiting closes. The three were not measured apart.

In one run each at 3.5 times the load, on a shared machine, the median rename took 1,716 ms before and 5.4 after, and the p99 of every operation 3,578 and 240. Only the earlier build had link-time optimisation.

**At four times the load a8b8603e is still better.** The builds took turns on 32 idle cores, with no link-time optimisation, and every answer was right.

    scripts/bench-hosts.sh --round-trip 0.3 busy --size small --seconds 10 --load 4 --seed 90817 --tarn BUILD

| ms | a8b8603e | cbb24936 |
| --- | --- | --- |
| Every operation: median | 8.4; 8.5; 5.8 | 54; 120; 664 |
| p99 | 595; 323; 234 | 4,151; 4,538; 5,444 |
| Those due in the last tenth: median | 5.1; 7.4; 6.0 | 16; 24; 597 |
| Renames: median | 8.5; 8.2; 5.5 | 492; 1,065; 2,330 |

The lease on a rename's new name still goes through the steward's queue, under the kernel's lock. We take that for the rest, but have not traced it.

## Bulk work

Three runs each, in a batch on a mount that is not the steward's, on two hosts 0.3 ms apart. One run of a8b8603e ended at once with no figure.

    scripts/bench-hosts.sh --hosts 2 --round-trip 0.3 [--cores 4] bulk --mounts 2 --runs 1 --working 1 --installs git --tarn BUILD

| Seconds | `git clone`: a8b8603e | now | Ratio | `rm -rf`: a8b8603e | now | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| The relays and the keeper share the worker's cores | 7.0; 6.5 | 12.1; 12.2; 11.3 | **1.8** | 3.05; 3.10 | 5.0; 5.7; 4.8 | **1.6** |
| They have other cores, as on a real network | 7.6; 6.7; 6.6 | 9.6; 9.3; 8.6 | **1.39** | 3.29; 3.37; 3.19 | 4.15; 4.25; 3.95 | 1.26 |
| Shared cores, with the socket corked in a burst (c8909784) | | 9.0; 9.0; 8.5 | 1.33 | | 3.8; 4.0; 3.5 | 1.23 |

So half of the loss is the benchmark's own, and the limit of 1.3 is still missed by a clone. Corking would nearly meet it even on shared cores, but a killed daemon's socket is reset, and loses what it held back. It was reverted.
It would be safe if the sentinel kept that socket open, which has not been built.

## Seats

A seat was a bit of a `u128`, and one byte of a key. There are now 1,024, and those from 256 take two bytes, so nothing stored changes. Each welcome sent every mount a roster, which is cubic for a crowd, and now one tells of all.
The simulator mounts 1,024 and has the next refused within a second, and has 260 write in one directory. So many real mounts have not been run.
