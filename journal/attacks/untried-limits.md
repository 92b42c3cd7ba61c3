# What gives way at the limits that nobody had tried?

A tester who had written none of the code pushed e8bb45e8, and compared every answer with a model. All loads shared three cores with one another, and a disk with others' builds, so **the times are rough**. The store took 20 to 80 ms, and 10 to 20 for the chains.
No answer was wrong, and nothing confirmed was lost. A memory cgroup hung a mount, and a stalled mount slowed its neighbours.

| Load | Fault | How far it held | What gave way |
| --- | --- | --- | --- |
| Programs in a memory cgroup of 64 MiB: a mapping of 500 MiB, files of 300 MiB | | All of it | Nothing |
| The daemon in its programs' cgroup | | 512 MiB with that mapping; 256 MiB with a large read or write | **At 300 MiB the mapping hangs the mount for good** |
| The daemon alone in 96 MiB, with `--restart` | The cgroup kills it | The heir stopped, both writers got `EIO`, and each closed file was whole | Nothing |
| 256 volumes on one worker, 192 of them forks, with one cache of 40 MB | A third of the daemons killed at once; 500 places of the cache damaged | Right bytes. Just after work, a daemon kept 6 MB and all took 0.3 cores. Asleep, 4 MB and 0.03 | Two stalls of the local store, below |
| Three forks that read one template through one cache | Another volume's mount killed, restarted or frozen in its turn to fill a set | Right bytes. A kill frees the turn | **A frozen holder makes the forks fetch again** |
| The same, with one fork of e47d27c6 | None, or a frozen holder | Right bytes | The releases share no cached bytes, so the template came twice |
| Two chains of 260 forks, of which one destroyed each parent | Every tenth mount killed, and a detach | A cold mount took 0.3 s at the end. `gc`, `fsck`, `diff`, `detach` and destroying in random order were right, and only markers were left | Nothing |
| 54 minutes of churn on three mounts: 350,000 operations of 16 kinds on 2,400 files, with ever new names, a watch and 2 minutes of history | A fourth mount came 178 times, and was killed every fifth; ten pauses of 4 s | No error. No growth: 144 to 246 MB and 75 to 116 descriptors a daemon, and 193 to 614 objects. A median create took 59 ms at first, and 65 at the end | Nothing |

## A daemon waits for its own write-back

At the cgroup's limit, the daemon's own allocations reclaim memory. Under version 1 of cgroups that waits for pages which are being written back, and those are the mount's own, whose WRITE the daemon has yet to answer. Its threads, and sometimes its sentinel, stand in `folio_wait_writeback` below `shrink_folio_list`.
Its programs cannot be killed, and only `umount -f` ends it. That took no fault, and came 4 times of 4. With the daemon outside the cgroup, the same load held 3 of 3.

The kernel offers FUSE daemons `PR_SET_IO_FLUSHER` against this. That needs `CAP_SYS_RESOURCE`, which this machine does not give, so **no fix was tried**. Nor was version 2, since this machine's memory controller is in version 1.

## A stalled mount's turn at the cache

A batch that wrapped round the last set took the turn for every set. While its holder was frozen, every other mount slept for 250 ms before each batch, and forks gave up on one another's fetches. Four forks fetched 60 MiB 3.5 times in 8 s, against once in 2 s, 3 times of 3.
With a cache of 16 GiB and a holder of 33 sets, nothing was fetched twice. [It is mended](../bugs/stalled-mount-slows-every-write-to-the-cache.md).
Another user has a file of their own, which only they can open, and so cannot hold a turn. That is from reading, since no other user can mount here.

## What costs time in a chain

- Destroying the last volume that keeps a run of destroyed ancestors takes 0.2 to 0.3 s for each, in turn: 25 and 38 s for about 130. A detach took 51 and 102 s, for 110 MiB and as many ancestors.
- `tarn destroy` waits 33 s for each volume whose mount was killed, even minutes later.
- The last fork held 25 MiB, and its chain 150 MiB, as the manual warns.

## Not traced

With the local store on the shared disk, it twice answered nothing for over a minute as many of the 256 daemons started or woke, and 15 mounts gave `EIO` after 40 s. Two unrelated stores on that disk stalled during the first of those.
With everything on tmpfs, the same kills cost nothing: 31 s for a round, against 32 before them. So we suspect the disk, and did not measure it. The waking was not run again.

In the churn's last minutes `tarn run` took 4 to 5 s to run a `cp`, and mapping a file and storing to it 0.5 s, against 0.15 and 0.07 s at first. Other calls were as quick as ever. A fresh mount was just as slow, so that is no ageing. The machine then had 13,500 threads, and a load average of 700.

## Our own mistakes

The first chains killed a mount after a removal that had not been synced, and called the name's return a bug. They also expected a merge from the last fork into the first to bring everything, where the manual promises conflicts.
