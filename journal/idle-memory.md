# What an idle mount costs

The target is 25 MB, and a mount that had read one file held 28. Of that, 17.5 MB was the binary and
its libraries, which every mount on a machine shares, and 11 MB was its own. Worse, we had only ever
weighed mounts that had done nothing: one that had worked kept up to 96 MB of cache for ever.

These are five mounts of a used 60,000-file volume, in MB, from single runs.

| | shared pages | private, after a first read | private, after `git status` and 9,000 files |
| --- | --- | --- | --- |
| as it was | 17.5 | 10.6 to 14.4 | |
| fat LTO and one codegen unit | 14.6 | 11.0 to 14.9 | |
| `malloc_trim` once quiet | 17.5 | 8.5 to 12.8 | |
| and caches dropped after a minute (a639c7f) | 18 | 7.2 to 9.0 | 17.8 |
| that, with one arena | 18 | 2.5 to 2.7 | 15.3 |
| that, with a trim threshold of 1 MB | 18 | 2.6 to 4.5 | 14.5 |
| **that, with no threshold while the caches are dropped** (face252) | 18 | 2.9 to 5.5 | 14.3 |

Fat LTO saves 3 MB that a machine pays only once. It took a rebuild after one edit from about a
minute to three and a half, so we left it, and did not measure its speed.

Dropping the caches gave back less than they held, because `malloc_trim` leaves the end of each
thread's heap alone. One arena cures that and so does a low threshold, but both would change how the
allocator behaves under load, for the sake of when there is none. Lowering the threshold for a moment
gets nearly as much.

A minute is longer than any worker of the main job waits for another. The caches refill from disk.

Fewer threads and lazy TLS roots were not tried: seven threads' stacks are small, and roots are loaded
only for an `https` store, which we did not measure.

## The worker's last 14 MB

A heap profile showed that only half of it was in use: 2.2 MB for the inodes that the kernel knows, 2.4 MB
to follow the last hint and make the next, and 2 MB of buffers. The rest was pages that were kept by one
small thing each: 5,900 keys that the mount had "just" used, since that set was aged only by the next
use, and 1,200 nodes of the set of chunks that it had reported. Letting go of those with the caches took the
worker from 29.8 MB resident to 26.7. (An earlier commit, on another machine, had 36.3.)

That still missed 25, and 16.4 MB of it is the binary and its libraries. Unmapping those when idle would
meet the target and free nothing, since every mount shares them, so we did not. We listed what was still
allocated by *count* as well as by size. These are single runs with five mounts, in MB.

| | resident | private |
| --- | --- | --- |
| as it was | 29.0 | 11.6 |
| the hint's bookkeeping encoded, and in a hash table instead of 1,400 nodes (a63d9d6) | 27.6 | 10.3 |
| that, with one codegen unit | 25.6 | 10.6 |
| and no per-thread cache in the allocator; or one arena | 25.1; 25.2 | 9.9; 10.0 |

So the allocator's settings were not it. What remained belonged to the inodes that the kernel knows: their table, and
1,300 copies of directories' names, of nine bytes each. And that grows with the work, by our reckoning to 18 MB for a mount
that has looked at all 60,000 files. Since Linux 6.18 the kernel can be asked to evict the inodes that nothing is using,
and an idle mount now does that (2c2c607). The benchmark's worker went from 27.0 MB to **23.0**, and the kernel has its own
memory back too. We left the codegen units alone, since one would slow every release build.

Dropping names would work on any kernel, but it detaches whatever is mounted beneath them, so we did not try it.

## Starting one

A mount's whole life in the storm cost about 90 ms of processor, the store's and the generator's
shares included, and three fifths of that was in the kernel. With 500 mounts on a machine a tenth went
on reading `/proc/self/mountinfo`, which grows with every mount. Two of the four readings only
confirmed that nothing was mounted, and `statx` now does that (4cebdf9).

In a storm on one machine the limit is threads. A mount kept those that it had started for blocking
calls for ten seconds, which is all of its life there, and had up to 12; now they go after one, and it
has 7. A profile of a small storm showed nothing else that was cheap: two thirds is the kernel, and the
largest single item is page faults, at a fifth.
