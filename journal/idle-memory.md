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

We did not find out what the worker's last 14 MB is; the kernel still knows its 10,000 inodes, and so
must the daemon. Fewer threads and lazy TLS roots were not tried: seven threads' stacks are small, and
roots are loaded only for an `https` store, which we did not measure.

## Starting one

A mount's whole life in the storm cost about 90 ms of processor, the store's and the generator's
shares included, and three fifths of that was in the kernel. With 500 mounts on a machine a tenth went
on reading `/proc/self/mountinfo`, which grows with every mount. Two of the four readings only
confirmed that nothing was mounted, and `statx` now does that (4cebdf9).
