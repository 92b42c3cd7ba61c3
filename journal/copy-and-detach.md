# How is a volume moved, or a fork cut loose?

Forks are the recommended set-up, yet a fork could leave its bucket only through `tarn export` and a local disk, and could never let go of its template.
Only the chosen designs were built. The others have reasons and no numbers.

## A copy compares indexes

| Design | Why not |
| --- | --- |
| Copy the objects that the head uses, under their own names | This was the first plan, since a listing then shows what is new and where to resume. But all deletion is safe only because no name is used twice. To restore a backup at its original's URL, or to copy an earlier point over a later one, would bring back names that a paused `destroy` or steward is about to delete. Each of the source's compactions would also be sent again, and deleted bytes would travel. |
| The same, with renamed objects | Checksums cover a block's name, so every run must be rewritten, and the renaming stored. |
| **Merge the two indexes, and pack what the target lacks under its own epoch** | Chosen. Its price is that each run reads both indexes, however little has changed. |

The target keeps the source's volume id, so chunks move with their checksums. Its fork id is new, which keeps the two apart in a shared cache.

- **Equal chunk ids do not mean equal bytes.** Unused bytes are zeroed, and an earlier point may want them. Lengths do not tell either, since a rollback can lead to another hole of the same size. So a chunk is
  reused only if the target's extents cover the source's.
- **Resuming has no code of its own.** Each step's index is stored in the head as a draft, and the next run compares the source with that. The source may have changed meanwhile.
- **"Changed since" is the number of the latest point.** The head's revision would have made a restore drill, or `tarn gc`, end the replication.
- **A replica has no steward**, so nothing would ever compact it. The command does, when that is due.
- **The pin has the target's id**, so the next run finds the one that a killed run left.

## A detached fork adopts its objects

To rewrite the fork's index as a copy does would lose its history and snapshots, which name the old objects. So those are copied unchanged. They cannot keep their keys, since an earlier
fork of the same template at that URL may have had the same ones. They go into a directory that is named after the fork's id, and the store's router hides that from everything else.

- **The head lists inherited objects as garbage even if a point needs them**, since deleting them did nothing. Detaching takes them off that list, and a process that first knew the volume as a fork still deletes none.
- **Changing the secret, as a rollback does, was wrong.** It was to make stalled mounts read the new head, but a test showed that a dormant mount then takes the volume for another. The router now reads the head when an ancestor lacks an object.
- **Its own forks are refused, not redirected.** They may be mounted, or be another tenant's. A fork that is made meanwhile sees the new head after it has pinned, or the command sees its pin.

Neither command is in the model or the simulator. Tests kill each at every write, and interleave a fork with a detaching at every request to the parent.

## Times

`TARN_FIGURES=FILE tests/reproducers/run target/release/tarn tests/reproducers/time_copy.py`, once, on 32 cores at a load of about 28, with a store that takes 20 to 80 ms.
The figures are seconds, and the most resident memory in MiB.

| | 1,000 files, 1 MB | 60,000 files, 3 GB | 1,000,000 files, 100 MB |
| --- | --- | --- | --- |
| The first `copy` | 1.4, 26 | 20.9, 1,131 | 34.3, 365 |
| Again, with nothing new | 0.5, 23 | 0.9, 24 | 3.8, 62 |
| After five edits, for which it sent 75 bytes of chunks | 1.0, 23 | 1.8, 28 | 10.4, 67 |
| `detach` | 1.0, 23 | 13.9, 280 | 3.2, 147 |

A copy's buffers and caches have fixed limits that add up to about 400 MiB. Where the rest of the 1,131 went has not been traced.
