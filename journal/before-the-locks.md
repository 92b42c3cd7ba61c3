# Waiting before the kernel's locks

**Problem.** The kernel locks a directory before it looks up a name that is to be changed, and for a rename between directories it takes one lock for the whole mount. Whatever the daemon then waits for, everybody waits for.

- **A short wait, for a lease.** A mount's renames took a round trip or two each, one after another. One mount with 180 renames a second, 4 ms from the others, fell seconds behind.
- **A long wait, for a stalled mount's unsaved file.** One `mv` over another file stopped every rename on its mount, and every first lookup in its directories, for 29 s.

The only request that holds no lock is the GETATTR by which the walk checks a directory's permissions. Both waits now take place there, but they get there in different ways.

| Way | For the short wait | For the long wait |
| --- | --- | --- |
| **Look ahead**: read the caller's paths from `/proc` at that GETATTR | Chosen. In a directory that other mounts write, the daemon reads the call then anyway. A cached mount keeps no attributes of such a directory, so it asks too. | It would have to read `/proc` at every directory of every path, and a cached mount does not ask about most. |
| **Start again**: answer the RENAME with ESTALE, and wait in the first GETATTR of the second try | The kernel starts a call again only once. To spend that on every contended rename would let other races show ESTALE to programs, and it walks both paths twice. | Chosen. It costs nothing until a rename has waited for 250 ms, and a cached mount is made to ask. |

We wanted one way for both, and each fails at the other's job. Neither rejected cell was built. [An earlier look](bugs/waiting-rename-holds-up-a-mounts-other-renames.md) dismissed ESTALE because the lookups of the second try are under the same locks, and overlooked the GETATTR before them.

## Looking ahead

The daemon takes the lease on the name, and for a source also those on its file. Nothing is pinned, so a wrong guess costs only a lease. It looks only while several threads are changing names, since one alone keeps nobody waiting, and so a single program pays nothing.

**A prototype stalled a hot file for 50 s**, since many threads of each mount asked for one name and then its file. So a name that is to be replaced is left to the kernel's queue, and one thread at a time prepares any other.

**Gain**, rough, from one pair of runs on three shared cores: with 4 ms between four mounts, of which one made 680 operations and 180 renames a second, the p99 of every operation fell from 2,688 to 96 ms.

    tarn-bench busy --hashed-names --mounts 4 --changes 120 --fsyncs 8 --reads 8 --hot-mount 20 --round-trip 4

It does nothing for a directory of which this mount has a lease on every name, as after a listing, nor for a path whose last directory is the mount's root or is reached by a symbolic link.

## Starting again

The question to the stalled mount goes on as a task, and the GETATTR waits for that. So its limits and its errors are those that the rename would have had. The threads that have had an ESTALE are recorded for an heir, which would otherwise refuse a second try.

**What is left.** These still wait with the locks:

- a rename that has already started again for another reason, as a run's does on a cached mount if the kernel keeps its source's name;
- a rename whose daemon is replaced during the wait, or whose call cannot be inspected, as through io_uring;
- a rename of a file that this mount has unsaved writes to as well;
- a rename or a removal of a file whose own lock is held by a waiting `chmod` or `fsync`.

If the second try meets another cause of ESTALE, the program sees that. None of those causes follows from the wait.

**Tests.** `waiting-rename-holds-up-a-mounts-other-renames`, `waiting-rename-stops-reads-of-a-cold-tree`, `rename-that-starts-again-is-refused-twice`, `rename-waits-for-a-lease-under-the-kernels-locks` and `threads-that-contend-for-one-name-stall-the-volume`.
