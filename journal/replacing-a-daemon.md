# How is a daemon replaced under a mount in use?

**The problem.** A container keeps the mount that it was started with. So a new release, or one crash, meant restarting every workspace on a worker.

## The choice

One mechanism serves both. The daemon ends, and its sentinel starts an *heir*, which finds two things.

- **The bequest** is a message that waits in a socket pair. It holds the FUSE connection, the listening sockets, the log, the program and the arguments. So no port ever closes, and nobody takes the mount for dead.
- **The estate** is a log of tagged records in shared memory, which is whole wherever its writer stops. It has the writer's id and lease, its batches that are not yet durable, the kernel's nodes, handles, listings, lock owners and twins.

The heir asks the kernel to send again whatever had been read and not answered (`FUSE_NOTIFY_RESEND`, Linux 6.9). It rejoins as the same writer, with no leases. The protocol has no new message: to the others the mount has
stalled, and the rules for resuming decide whether it has lapsed. A segment that was in flight is sent again, byte for byte, to the same slot.

An upgrade is the case in which nothing is lost. The daemon first has the new build read the volume's head. It commits what is staged, holds new changes while reads go on, commits again, writes the estate and exits. If the
changes under way do not drain in 450 ms, it lets go and tries later. The new build gets one attempt, and then the sentinel starts the old one.

| Option | Why not |
| --- | --- |
| `exec` in place, keeping the process id | `exec` waits for every thread, and a thread that is dropping pages can be waiting for a request that only the new program would answer. |
| Both daemons at work, with a handshake | It is a second mechanism, and the one for kills would be the less tested. |
| One supervisor for the mount's whole life | It would never be upgraded itself. Each heir posts its own sentinel, which relieves the last. |
| The worker's agent holds the connection | Restarting the agent would then put every mount at risk. |
| Staged bytes in the estate | Every write would be copied once more, to save what no call has promised. The estate says only whose they were. |
| Record each request, to answer it exactly once | It costs every call. A change that comes again after a kill fails instead. |
| Restart every daemon | Killing a daemon is how scripts end a mount and free its locks. |

## What it costs

From one run of `tests/reproducers/replacement_costs.py`, on a busy machine, with a store that takes 20 to 80 ms.

| | Steward | Another mount |
| --- | --- | --- |
| The longest wait at an upgrade: median and worst of nine | 246 and 402 ms | 161 and 516 ms |
| The same at a kill | 211 and 476 ms | 148 and 272 ms |

An idle mount and its sentinel have 3 MB of their own, with `--restart` or without. With it, a lone daemon took 14% more processor time over 5,000 small files, and 31% more in a profiled run. No one function accounts for that.

## Databases

A kill takes the unsynced end of SQLite's log, but not its index in the mapped `-shm` file, which then points past that end. A crash of a machine takes the locks too, which is how SQLite knows to recover.
So the locks on a file stop being usable when one of their holders has lost writes anywhere, until all have closed it. Otherwise a second connection read a malformed database.
At first any file with lost writes refused locks, even if nobody had held one. Now others may lock such a file (`loss-without-a-lock-fails-others-locks`).

In WAL mode SQLite takes a failed lock on its `-shm` file for a busy one. Under `strace`, each connection got `EIO` 100 times for each lock, and said `locking protocol` after 10.2 s. With a rollback journal it failed at once.
Granting the lock would end that wait, but would let it trust the index, so the wait stays.

## The steward's fitness

An heir joins by a new link, which the steward counted as a broken one. So replacing most daemons within 3 s made it stand aside (`upgrades-of-others-unseat-the-steward`).
A join's number shows its generation, and the first link of a new generation no longer counts.

## What is left

- inotify's replay goes on from the recorded position in the feed. Events just before it may be repeated, and if a checkpoint has passed that position, watched directories get only `IN_ATTRIB`.
- The heir does not know which of the last daemon's replies the kernel has yet to act on. It allows them 100 ms.
- A lookup that was in flight may be counted twice, which keeps its node until the unmount.
- Twins are recorded up to 32 MiB. Beyond that, a kill fails the descriptors of the mappings that are left out, [unless their pages are clean](bugs/restart-fails-a-large-mapping-that-lost-nothing.md).
- A `seekdir` to before a listing's last page counts names from the start again.
- A kill of the daemon and its sentinel together ends the mount, as it did.

## An heir that came late

At 3d40e0c5 the checker's `replacements` failed once with seed 1, beside the reproducers. All four daemons were killed together. Three heirs had joined within 2 s, and the fourth came after 10.5 s.
The others had suspended its mount and used its keys, so it lapsed and said so. No other promise was broken.
[A follower that starves as it dies](bugs/starved-follower-delays-an-heir.md) gives just that, and the sentinel now prevents it.
