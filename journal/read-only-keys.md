# A reader that cannot write does not guess

**The problem.** A mount with read-only keys cannot seal a lane, so a silent writer may yet store changes that it has already returned. The reader took a closed port, or 31 s of silence, for a death.
A writer that is cut off does not lapse, however long that lasts, so the reader listed an old name after a rename had returned (`read-only-mount-outwaits-a-cut-off-writer`).

**What we built.** Before it polls, the reader needs one of three things for each writer that the head lists: that writer's word that it has nothing to store, its sentinel's word that it is dead, or its absence from
the reader's own network namespace. A mount that is starting gives up after 5 s of silence, and names `tarn gc`. The calls of one that is running wait, and fail at their deadline.

| Option | Why not |
| --- | --- |
| Longer timeouts | An outage outlasts any. |
| A lone writer waits for the store | It made 19 changes a second, where a workspace makes 2,000 ([the earlier trial](bugs/read-only-mount-misses-a-lone-writers-change.md)). |
| Go on withholding only the keys of the second copies that the reader has | We first meant to keep this. But a burst runs 20 ms ahead of its copies, and a cut loses those without any steward's knowing that the reader went on. That is from the code, and was not run. |

A writer's word covers the changes that it keeps or carries for others too, which [an attack](attacks/level-and-readers.md) showed to be needed.

**The price.** A crashed volume must be recovered before such keys can mount it on another machine. `tarn export` and `tarn fsck` still read it, since they promise only what is stored.

Five cases and three of the simulator's tests had made the reader poll by stopping the writers, which no longer works. They now cut the writers off from the store first. The three cases about stale pages still fail if the steward's wait for such readers is taken out.

## LMDB

LMDB takes `EROFS` on its lock file to mean that nobody can write, and then reads with no lock. We first refused such a reader any page of a changed file, which killed it with `SIGBUS`. Then its mount posted a lock that kept writers out,
which read-only keys cannot do, and which a stall ends. Neither reached a read-only bind mount of a writable mount.

Its first read of the header now gives `EBUSY` wherever the file is open through a read-only mount, unless that is of a snapshot or a point. For a bind mount, the daemon looks the descriptor's mount up in the caller's `mountinfo`.
We did not refuse every caller that holds no lock, since a program that passes `MDB_NOLOCK` on a writable mount has said that it keeps writers out itself.
