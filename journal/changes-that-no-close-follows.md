# Who commits what no close will follow?

**The request that brings it, before it is answered.** And a close that ends an `fcntl` lock commits what its owner has written elsewhere.

## The problem

The last unmapping of a closed file, and the close of one of io_uring's direct descriptors, send only a RELEASE. The kernel does not wait for that. At a8b8603e the RELEASE committed, and
[everything else waited for it](bugs/last-unmapping-commits-late.md): the mount announced such files through the steward, other mounts asked it to finish its releases, and its own closes waited for all of them.
Eight open cases were holes in that waiting: a new steward, a stall, a RELEASE that the kernel had not queued, a long `write`, and healthy calls that waited for a mount without a store.

An exit had three hand-overs of its own, by `/proc`, by SQLite's names and by LMDB's magic number. They missed a mapping whose descriptor had come through a socket.

## Options for stores

| Option | Outcome |
| --- | --- |
| Announce, and have others wait (a8b8603e) | Two messages, a table in the steward and in each mount, a look in every `stat` and `read`, and the eight cases. |
| Readers recall the writer's staged bytes | Not built. Any `git status` would make half a save durable. |
| The last write-back in flight commits for all | A prototype's. `munmap` of 256 MiB took 1.96 s against 1.77. But an earlier one is answered uncommitted, and its unmapper need not wait for a later one. |
| **Each write-back waits for a commit that covers it** | Chosen. Those in flight share one, by a reader-writer lock. |

What the write-back waits for matters, since the kernel also writes pages back *one at a time* when it drops them.

- It never waits for other mounts' kernels. Two mounts that both store to a file would each hold a page that the other's alert must drop.
- A small commit is handed to the steward, and only one of over 128 KiB waits for the store. To wait each time would cost 2,048 trips to the store for 8 MiB.
- At the end of a read lease nothing is tried, since pages must then go quickly. The commit is left to the queue that commits logs.

A first version stopped waiting as soon as the file's pages were revoked. By reasoning, a change of steward during the upload would then have let `munmap` return early, so a commit that has begun is awaited to its end.

## Stores in the middle of a `write`

At first such a write-back was answered uncommitted, so `munmap` returned early (`unmapping-amid-a-write-commits-late`). It carries no process id, so one that `munmap` awaits looks like one that the `write` awaits.

| Option | Outcome |
| --- | --- |
| Wait for the call | Not built. It deadlocks if the call is waiting for the page. |
| Wait for 2 s, and then cut the call short | A large write over pages that are being stored to would return a short count, which few programs expect. Kept as the last resort, for a call that has no savepoint. |
| Commit only the stores | Not built. They would overtake the mount's earlier writes, and may lie beyond the committed end. |
| **Commit all but the call** | Chosen. The savepoint by which a killed call is taken back already parts it from the rest. |

The commit is of a copy, since readers on this mount must go on seeing the call's pieces. The trap is in the packs: a commit hands each pack to upkeep, which keeps only the chunks that commits refer to. So the call's pieces
in a pack that is being committed come back into memory first. If they are over 32 MiB, the last resort is taken. `unmapping-amid-a-write-tears-it` runs a collection at that moment.
What is left staged fits no later commit of another mount, should its token be lost, since a transaction cannot scan the extents that it has itself written.

Our first last resort failed 50 of 100 small writes under a daemon that may not trace, and no existing case noticed. After a cut, the next call looked like the rest of the last. Such a file is now watched for the ends of
its calls, as one that is appended to was already (`write-back-fails-the-next-untraced-write`).

## Options for io_uring

To sync every write through a file that io_uring has opened would slow Node.js, whose descriptors are ordinary. So the first queued write after such an open, or after any close, looks whether its process has a descriptor
that could write to the file. If it has none, each call is synced at its last piece, which the ring's entry shows. If the entry is unclear, the piece is synced and the call ends short. A hole, a growth and an `ftruncate` go by the same look.

An OPEN that creates or empties a file does not say which kind of descriptor it is for.

| Option | Outcome |
| --- | --- |
| Leave it to the RELEASE | A crash brought the old bytes back (`io-uring-direct-truncation-commits-late`). |
| Save every such open through a ring | Not built. Other mounts would see each of Node.js's saves empty. |
| Look for the call among the ring's entries | Not built. An entry can be reused as soon as it is submitted. |
| **Save it unless no ring of that process has a table of files** | Chosen. A direct descriptor needs one, and `fdinfo` shows it. If the look fails, the open is saved. |

A daemon that may not trace its callers [goes by whether the thread is a worker](bugs/unseen-direct-close-is-overtaken.md).

## Locks

WRITE, SETATTR and FLUSH all carry the name under which their process locks. So a close that ends a lock knows which handles its process has changed, without asking whether it is exiting. An `O_TRUNC`, a hole and a copy carry none,
and go by the process in `/proc`. Stores name nobody, so all that have been written back are committed, but for those of a rewrite. That replaced the hand-overs of SQLite's log and shared memory and of LMDB's data.

At first that took in every rewrite, and the checker read files empty whose program had another thread closing a lock file (`closing-a-lock-file-publishes-half-a-rewrite`).

| A living process's close hands over | Outcome |
| --- | --- |
| Every rewrite | That bug. ab2a60a3 had the checker unlock first, which only hid it, and has been undone. |
| No rewrite (7c3a7a25) | A program that rewrites its data and closes its lock file gives the next holder the old bytes (`exit-frees-a-lock-before-its-data`). |
| **One that has bytes, of which the closing thread wrote the last** | Chosen. Both cases hold. |

An exit hands over everything, and shows in `status`, which needs no right to trace. A thread that closes a lock file between two of its own writes still shows half of its save, as it does on ext4.

## What is left

A mount that is cut off can commit nothing, and `munmap` can report no error (`unannounced-late-commit-is-overtaken`).
