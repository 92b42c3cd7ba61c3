# How does a merge lose nothing?

**The problem.** An independent hunt through e47d27c6 left 17 cases for `tarn merge`. With status 0 it corrupted a database, dropped synced saves, and brought back a secret that the parent had removed.
They had two causes. Each doubt about a base fell back to the fork's start. And [exchanging, looking and giving back](merging.md#saves-that-are-made-meanwhile) guessed from times whether a file had been saved to.

**The decision.** A base is known, or the path is a conflict. A file leaves its path only by a rename that the daemon makes conditional, and a directory only by `rmdir`.

## When a base is unknown

The record has both volumes' last [terms](copied-prefixes.md) and rollbacks. If either head no longer follows from those, every recorded base is unknown. We did not try to tell which merges a rollback has kept, so even one to a state after the last merge gives conflicts wherever the two differ.

**Snapshots and points.** The plan was to refuse a state that is older than the recorded one. No stored number orders them.

| Order by | Why not |
| --- | --- |
| The newest run | The present state has lanes beyond it, and a snapshot that was taken from the lanes numbers its runs in an epoch of its own. |
| Lamport stamps | A manifest has none, and two mounts' are not ordered by time. |
| Clocks | A wrong guess would undo work. |
| **Nothing: compare with the present** | Chosen. At a recorded path, a snapshot's version is taken only if its volume still has that. A file that was merged, changed, snapshotted and changed again is a false conflict. |

**Third volumes.** The review proposed to doubt the paths in the source's other records, unless the pair is parent and child. That exception is wrong. If a fork's secret reaches its parent and its sibling, and the parent removes it, the sibling brings it back.
The sibling cannot see that first merge either, since its record lies under the giver. We nearly refused all pairs but parent and child, which leaves a tree with no circles.
Instead each merge marks its paths under every fork on the way between its two volumes. Any detour crosses one of those forks' edges, so it shows there. An entry holds a digest of those marks as they were, which needs no common clock.
A parent with a thousand forks that merge only with it has no such marks, and pays one listing. Siblings pay with conflicts: a path that one has given to its parent is a conflict for the other, which has never seen it. To tell that would need each fork's start.

**Records of e47d27c6.** They have no order between the two directions, and no terms. We could have trusted a version that the target still has, but a source that was restored from a backup would then take work back. So all their bases are unknown.
The new numbers follow the old layout, where that release does not look. If it writes the record again they are gone, which makes the bases unknown again. So no level is needed.

That release also left no marks. We could have doubted every path of every older fork, which would make each one's first merge a wall of conflicts. Instead a pair's first merge follows the pins through the whole family, and doubts the paths of each record that crosses its way.
That takes four requests for each relative, 64 relatives at a time, even if 0.2.0 has never seen the family. New volumes have level 2, so no level tells. We tried a field in `kinship`, on the wrong guess that 0.2.0 would pass over it: it refuses such a head.
An empty record under each new fork would do, for one more PUT in every fork. That was not built.

## After a kill

An offered version was the base where the target had it, and the earlier base stood elsewhere. But a path with its old version may have been merged and then reverted.

| How to tell | Why not |
| --- | --- |
| Do not: each such path is a conflict | A merge that is killed early could no longer just be run again, and `--ours` would then drop the fork's work. |
| Whether the target still has the same inode | It says nothing of an added file, and `mv` undoes a rename with the same inode. |
| Count a step as taken if its copy has gone | A half-removed private directory would then turn the fork's work into the target's removals. |
| **Count a step as not taken if the private directory shows so** | Chosen. Each rename changes that directory in the same transaction. All other offers leave the base unknown. |

The *itinerary* there names the record, so the merge of any fork can withdraw those offers before it clears the directory. A merge that ends without some paths does the same for itself. It must be durable before the offer, which costs one more round trip.

A merge in the other direction first left such a path alone if its source had the earlier base. A random family then lost a removal that way, with status 0. It is a conflict now, and so is each path that the killed merge never reached, since that direction cannot read the directory.
Three more families showed that it must also record each offered version that it finds in its source, or the next edit there is a false conflict.

## The conditional rename

| How the merge names the version that it saw | Why not |
| --- | --- |
| The change time | The merge's own links and its removal of a second name move it. |
| An `ioctl` by inode number | Anybody could watch any file. |
| **A hidden extended attribute, `system.tarn.stamp`** | Chosen. The kernel checks the path, and an older daemon refuses it. The digest has a random key, so that it tells nothing of attributes that the caller may not read. An heir has another key, which costs a second run. |

The stamp is read first, and the change time is checked once more afterwards, which ties the stamp to what the plan saw. It then travels in the name within the private directory. The rename's transaction recalls the file's tokens and compares.
Appends have no mark, so both calls wait while any writer is suspended. **That is a new wait of up to 30 s after a machine vanishes.**

Settling, giving back, the list of steps and `.tarn-saved-*` are gone. A killed merge is finished by its record alone, which offers each state that a path passes through: a directory that has been opened up, no file, and the new version.

## Databases

A file of whole 512-byte pages brings its `-wal`, `-journal` and `-shm` into the plan, which costs three lookups for one file in 512. Reading each changed file's header would have fetched it.
The first version stopped there, and a server that opened the database during the merge still corrupted it: its commit is in a new file. So a stamp is refused while SQLite holds a lock on the file.
An attack then found that a mere reader between the database's rename and its log's corrupted it. So the merge holds a lock on its copy, or on a database that stays, until the files beside it are in place. It does not lock a file that goes, since a waiter would go on with that one.
A program that has opened the old file and has yet to take its first lock is not seen, as with any rename.

No lock outlives a kill, and no order of the two renames is safe: either database may be torn without its own log. One transaction for several names would need the kernel's entries to be mended behind its back.
So the database is first exchanged for a symbolic link that leads nowhere, then its logs change, and then the new database takes the link's place. SQLite can neither open nor create it meanwhile, and leaves the logs alone. A plain file would not do, since SQLite takes its first page from the log.
The cost is that a program which opens it in those milliseconds gets an error, where it used to wait for the lock.

## What it costs

Each change of the record reads both heads again, and a merge lists `merge/` once. That is three more round trips in a row. A removed tree takes a rename and an unlink for each file, where it took one rename and those unlinks.

## What is left

Release 0.2.0's merges from a fork that has since been destroyed leave no trace. A purge leaves the record's paths and digests, since to drop them would give false bases. A watcher that enters `.git` gets `EACCES` during root's merge, and only a daemon that hid the name could end that.
