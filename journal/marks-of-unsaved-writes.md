# Where are unsaved and lost writes recorded?

**In a key of the index, beside each file.** It replaces [the register](register-of-unsaved-writes.md) that the steward kept in memory.

## The problem

The register did not keep its promise, and it barred ordinary work. In a trial, a program wrote a new file and did not close it, and another mount renamed that over a saved one. Each was run once:

| The writer's fate | With the register | With the key |
| --- | --- | --- |
| Its daemon is killed, with no heir | The saved file becomes empty. | `EIO` at once. |
| Its machine vanishes | `EIO` after 32 s. | The same. |
| The same, and the workspace is then paused and resumed | The saved file becomes empty. | `EIO` at once. |

A fact that lives in memory ends with the last mount that knows it. Each such case had been met with another mechanism: serial numbers for losses and their ends, masks of versions, a vigil for sleepers, a takeover from an older steward.
And after a worker had vanished in an install, every directory above its open files gave `EIO` to a rename, until somebody found and synced each file.

## The options

A trial build ran the 44 cases that bear on the register. 35 held before, and 9 were open.

| Option | Of the 35, still hold | Of the 9, now hold | Outcome |
| --- | --- | --- | --- |
| The register | 35 | 0 | Loses data in two cases. |
| Nothing, as on a disk or NFS | 15 | 4 | Loses data in the same two. |
| **A key, and calls wait for a stalled writer** | 33 | 5 | Chosen. |
| A key, and calls fail once the writer is suspended | 32 | 6 | A stall of 2 s would give errors. |

"No operator" and "no call ever publishes an incomplete file" exclude each other, since such a call can only succeed or fail. So a loss refuses only the calls that do harm by themselves: a rename over another file, and a grant over bytes that were to be replaced.
[The rules](../crates/fs/README.md#marks) have the rest.

## Decisions within it

- **The key has a lease of its own, as a file's locks do.** The trial put it under the lease of the attributes, which must then be rewritten with it. That was dropped on reading the code: a watcher cannot tell such a batch from a change,
  each mark would make a point in the history, and a lapse would count it as a lost change. A first write would also have recalled every reader's lease. The price is one more lease to ask for.
  It first had a tag of its own after the names. A mount's wish for an inode's keys ends before those, so its request was ill-formed and every second mount hung. It now lies beside the locks.
- **A live writer's mark is no loss**, even after it has answered. It may have written again since. Taking it for one gave the trial 10 false errors in 209 crosswise renames.
- **A mark always waits for its second copy**, and does not count towards a burst. Otherwise it would use up the changes that always wait, and the rename after it would not.
- **Only its writer removes the mark of a mount that is at work.** So a mount can remember its marks until it is next suspended, and looks at the key once for each commit.
- **Emptying a file removes a suspended writer's mark.** Otherwise a job that was run again within 30 s of a worker's end would have its good output barred afterwards.
- **An `fsync` through a writable descriptor ignores a dead writer's mark.** Marks outlast a crash, and a database syncs its journal before it rolls back.
- **Appends to a file that has bytes set no mark**, which [now holds only for logs](other-mounts-view-of-lost-writes.md). A log would otherwise pay for a second transaction every second, wait out outages, and be barred from its rotation after every crash.
- **A fork, a snapshot, a point and a copy keep the marks**, as a crash at that moment would. Their writers' ids are never used again, so they count as losses there. Dropping them would let a fork put a half-written file in place.
- **A rejoin marks the commits that its lapse has taken.** The first guess was that their marks would say so by staying. But a lone mount loses the mark with the commit, and both mounts then put an empty file in place (`lapse-takes-a-commit-with-its-mark`).
  The mount remembers the version that each such commit was made on. If the file still has it, nothing has been committed since.
- **A question to a mount that is at work ends after 5 s.** A rename asks while its kernel holds locks, and the other mount's commit may need the like.

## What it costs

Nothing was timed. A new file that is written before any close costs no further transaction, and one that is closed first costs one. An existing file costs one for each commit, which waits for a round trip to the keeper but not for the store.
That first write waits out an outage, which was the reason for which the register had been preferred to a stored mark.

## What is left

- A file that was made for writing and never written, such as a lock file, counts as having lost writes if its mount dies before its first close or `fsync`.
- A mount with no keeper can die before the mark of its first write to an existing file is stored, which takes about a second. A rename then publishes that file's last commit.
- No call waits for a stalled mount's appends to a file that has bytes.
- A mount cannot tell whether a program has stored through a mapping. So one that dies with a writable descriptor's pages leaves a loss, even if it had only read them.
- A descriptor on another mount is not told of a loss that an `fsync` has reported already. That would take a count in the key, which would have to stay for ever.
