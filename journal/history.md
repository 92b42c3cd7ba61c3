# How can a volume go back to any recent moment?

After `rm -rf`, nothing helped unless somebody had taken a snapshot, and going back meant a new URL. Yet every checkpoint leaves a consistent
index, which was deleted ten seconds later. The aim was to keep those for a day, at no cost to the writer.

## Where the points go

Only the last of these was built. The others were ruled out by counting requests.

| Design | Cost |
| --- | --- |
| A snapshot every ten seconds | A dozen requests each, and cleanup reads every pin's whole index, again for each new steward. |
| An object for each checkpoint, with its garbage | One more PUT before every swap and every unmount. Thinning a point in the middle frees nothing, unless each object's birth is known. |
| Reading each point's pack table at cleanup | About a thousand GETs for each steward. It is also wrong: an index may use a pack that its writer has yet to enter there. |
| **Recent points in the head, the rest in one archive** | Nothing at a checkpoint. A GET and a PUT for every eight, and for every compaction. |

A pack's birth needs no record, since names only rise: each point notes the highest that it could have used. Its death is the pass that replaces it. So thinning reads no index.
Objects are held back *before* a head lists them as garbage, so the rule that makes a zombie's deletions harmless is unchanged. And since a leak is retained like any other garbage, forgetting
a retained object is always safe. A rollback relies on that, and so does the loss of an archive.

One mount saved a file every second for 90 s, and then stood idle. These are its requests:

| | Log | Index and packs | Head | Archive | LIST | DELETE | Idle for 40 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--keep off` | 90 | 19 | 164 | 0 | 8 | 9 | 7 renewals of the head |
| `--keep 1d` | 90 | 19 | 165 | 1 | 0 | 9 | the same 7 |

History saves the listings of pins that deleting each replaced run took. No call waits for any of its requests, though a last unmount waits for a thinning that is due. The main job itself was not timed.

## Traps

- **The limit would have eaten the undo.** The plan was twice the live bytes plus 1 GB. After `rm -rf` of 30 GB nothing is live, so the next compaction would have dropped the very points
  that were wanted. The limit follows the most that was live at any kept point instead, which a quota still bounds. `--limit` gives a fixed one.
- **A point's age must count from when it was replaced.** Otherwise a workspace that has been paused for a week loses its only good point with its first change.
  For the same reason a point is thinned only if the gap that this leaves is short, and not for being close to one neighbour. At first that applied at any age, and a test
  that listed a point and rolled back to it 15 s later got the one before. Now none goes for its age within five minutes.
- **A rollback to a snapshot brings back garbage.** Earlier heads listed those objects, and only the snapshot's pin saved them. A steward that stalls before it lists the pins, and wakes when the
  snapshot has been deleted, would delete live data. Reading the head again would cost every deletion a GET. A fence among the pins costs none, and the model loses an object without it.
- **A stalled mount that has lost nothing comes back as a new writer**, with a kernel full of inodes from the undone tree. So a process refuses any head with a rollback that its first did not have.
- **The quota is in the index**, so a rollback would have undone the platform's last change to it. It is carried over. If the target had none, counting it reads the whole index.
- **Dropping the points does not remove a secret.** Its chunk stays in a pack that is two thirds live, and in the hint. A purge therefore compacts thoroughly.
- **Nor did that remove one that was overwritten or cut off**, since a chunk was hollowed only if that saved an eighth. The index does not know a chunk's length, so a purge now reads every pack that seems full. To rewrite them all
  would be simpler, but would double what a volume with a snapshot stores. Caches tell a hollowed chunk by its length, so one that comes out as long as before is padded. The times below are from before this.
- **A purge reported success with the secret still stored** if a mount had the removed file open, was stopped, or had just vanished, since such files are spared. To leave the purge pending would read the whole volume at every
  compaction until then. So it needs the volume to itself, as the manual had always advised.
- **The last seconds before a crash get their point only when the volume is recovered.** A time in between names the point before them. Dating it by the age of the head would mend that, and is not built.
- **`restore --replace` emptied any filesystem that was mounted below the path**, as it removed the old tree. No history has those files, so it now refuses.

## A diff

Comparing the runs that two manifests do not share follows the difference only until the next compaction. So each point records up to 512 ranges that include the inodes changed since.
The index also had no way from a file to its name. A file's unused `parent` is now a hint, which is checked, and a pass over the index finds what it does not.

## Times

`TARN_FIGURES=FILE tests/reproducers/run target/release/tarn tests/reproducers/time_undo.py`, once, on 32 cores at a load of about 90, with a store that takes 20 to 80 ms. Five files were
edited and a hundred removed, and the volume was then compacted. The figures are seconds.

| | 1,000 files | 1,000,000 files |
| --- | --- | --- |
| `history` | 0.16 | 0.12 |
| `diff` of those 106 paths | 0.33 | 0.42 |
| `mount` of a point | 0.32 | 0.30 |
| `fork` of a point | 0.53 | 0.47 |
| `restore` of 100 files | 0.87 | 0.88 |
| `rollback`, and its undoing | 0.60, 0.65 | 0.68, 0.58 |
| `rollback` right after a crash | 9.1 | 8.9 |
| `history --keep`, which ran the compaction that the rollback had made due | 1.1 | 5.9 |
| `history --purge` | 5.7 | 14.2 |

After a crash, about 8 s go to seeing the head stand still, as for any command that joins a volume. A purge is two compactions.
