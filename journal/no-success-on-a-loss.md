# Which calls must know of unsaved and lost writes?

**Every call that confirms a file or gives it a name.** Only `fsync` used to ask, and only on the writer's mount. So an outage, a quota, a kill or a rejoin in the middle of
"write, close, rename" [replaced a saved file with an empty one](bugs/rename-after-an-outage-publishes-an-empty-file.md), and the program exited with 0.

## Renames and links

| Option | Outcome |
| --- | --- |
| Refuse only if no call has reported the loss | Not built. Rust's `File` and bash discard the error of `close`. |
| Keep the writes of a failed close | Not built. After a kill or a refused page there is nothing to keep. |
| **Refuse until an `fsync` has reported it, or the file is written afresh** | Chosen. |

A file is written afresh when a truncation to nothing is committed, and nothing was lost after that truncation. Its next `fsync` still fails, as on a disk.
The check is within the rename's transaction, since the release that throws the writes away runs beside the rename.
A [directory's rename](bugs/directorys-rename-publishes-a-file-that-a-kill-has-emptied.md) answers for the files beneath it.

The record is in the daemon's memory, and an heir inherits it. Other mounts learn of it from [a register](register-of-unsaved-writes.md).

## `syncfs`

A disk fails the first `syncfs` after a loss, and one through each descriptor that was open by then. FUSE's request names no descriptor, and the machine's `sync` sends the same one.

| Option | Outcome |
| --- | --- |
| Fail the first request after a loss | Not built. Anybody's `sync` would use up the error. |
| Fail while any file has a loss that no `fsync` has reported | Not built. A program that only calls `syncfs` could never succeed again. |
| **Look at the caller's call and descriptor** | Chosen. A descriptor counts as old unless it is known to be new, and each fails at most once for a loss. |

## Other mounts' writes

A call takes the exclusive lease on the token's key, and takes no token. Holders answer that recall as any other, so the protocol is unchanged.

| Attempt | Outcome |
| --- | --- |
| Read the mode, recall, and then change, as three operations | Each queued anew. In `waiters_for_one_key_are_served_in_turn` the longest wait was 13.3 s, against a round of 2.6 s. |
| **Recall within the change's own transaction, after its checks** | Chosen. It keeps its turn, and a call that fails recalls nothing. The key is asked for alone, or the request would queue ahead of the holder's commit. |
| Let set-id bits apply to whatever the recall brings, as on one mount | Two existing cases failed. Root had read the old bytes, and `chown root` and `chmod u+s` then made a user's unseen bytes privileged. |
| **Clear them if a recall has brought new bytes, until root opens the file on that mount or 30 s pass** | Chosen. The outcome is the earlier one, in which the writer's commit cleared them. |

25 mounts each appended 100 bytes to one log and synced it, in a loop for 10 s. The store took 20 to 80 ms, the machine was overloaded, and the later build had no link-time optimisation. Each build ran twice.

| | Syncs a second | Median | 99th percentile |
| --- | --- | --- | --- |
| f13bc70f | 273 and 296 | 90 and 85 ms | 145 and 130 ms |
| With the recall | 208 and 193 | 119 and 128 ms | 184 and 195 ms |

A recall reaches only what is staged under a token. [The register](register-of-unsaved-writes.md) covers the rest.
