# What stops one user from ruining a volume?

At 4370cc6 nothing did. A user with any writable directory could lose every file in the volume, make
every later mount abort, get a mount sealed, or take all of its daemon's memory. The cases had one
cause between them: sizes that programs choose reached code that assumed they were modest.

## The index that could not be read

A run had one table of contents, with the last key of each 16 KiB block. With 270,000 extended
attributes of 16 KiB and names of 255 bytes, each attribute closes a block, and the table holds 71 MB of
keys. If the names share a prefix the table is small when stored, so the writer's assertion passed, and
the reader, which counts whole keys, refused it. By then the sweep had deleted the old runs. With
random names the assertion fired, in every mount that tried the sweep. The writer and the reader each
had a limit, and they were different limits.

| Option | Why it lost, or won |
| --- | --- |
| Limit extended attributes, and nothing else | Long names in enough directories reach the same table, only later. |
| Shorter keys in the table | A new format, and names with a common prefix cannot be shortened. |
| Blocks that grow with the table | The table is bounded, but the run is still one object, built in memory: 158 MB in a small test, and gigabytes in the attack. |
| **Several runs for one pass** | A run is closed at 32 MiB, which bounds its table, the writer's memory and the PUT. The manifest already gives each run's first and last keys, so the format is unchanged. |

The runs of one pass are a *level*. A first idea was to recognise a level by its keys alone, as runs that
follow each other without overlap. But `mkdir a`, then `mkdir a/b` ten seconds later, and so on, makes
folds that do just that, and they would have been taken for part of the base and never merged. So a
level's runs also have consecutive numbers, and each pass leaves a gap.

The writer's assertion is gone. The reader is now the only judge of what can be read: a run, a hollowed
chunk, a segment and a head are each decoded by the reader's own code before they are sent.

## Work under the mount's lock

A transaction runs with the mount locked, and heartbeats wait for that lock. Each thing that a program
can make large is now either limited or paged. [The limits](../docs/semantics.md#limits) are in
`fs/src/limits.rs` and `fs/src/crowding.rs`.

- **Moving a directory** leases every ancestor of its destination, and both the mount and the steward
  compare leases in pairs, so 50,000 ancestors took minutes. Quicker comparisons would have left the
  work unbounded, and a walk in several transactions would not exclude a loop. The limit is 1,024.
- **Reads, seeks and the check of an unlinked file** take 4,096 fragments at a time.
- **A commit** cannot be paged, since it must be atomic. It was allowed two million fragments, which
  could get the mount sealed, and it failed at `close`, when the program could do nothing about it.
  Now a file's staged writes have a cost, which includes the committed fragments that they replace. A
  costly file is committed early, and a single call that is too costly fails before it changes anything.
  The price is that a file of more than 262,144 fragments must be shortened in steps, or removed.
  Counting fragments would add a transaction to every write, so it is put off while the number of bytes
  written proves that there cannot be too many. A new file never needs it.

## Memory

| What grew | Its bound |
| --- | --- |
| Unfolded changes, in every mount and in the message that welcomes a newcomer | Writers wait for a fold at 32 MiB. Each other mount may add 24 MiB that is still on its way, and a message holds 64. So that the wait is short, a fold never merges a level of several runs. |
| Staged bytes in many files, each too small to spill | Beyond 64 MiB a write spills the largest files, whoever has them open. Spilling only the writer's own file would have charged a PUT for each write to the innocent. |
| Staged stretches: holes, appends, packs, and those of many files | All count towards a commit's cost, and towards a total for the mount. |
| A read of many one-byte fragments, each of which held its 1 MiB chunk | Each is copied out as it arrives. |
| The names that open directories keep, 100 KB each after one `getdents` | Beyond 64 MiB in all, each forgets what it has passed and fetches 16 names at a time, and beyond twice that, one. Sixteen alone left 5.5 KB for each of a million handles. |
| The paths that a watcher spells out, which depth and hard links multiply | Beyond 64 MiB for a batch, it asks for a rescan. |
| A sweep's record of one file's extents | Beyond 524,288, the file's newest chunks are presumed live. |
| A sweep's orphans, and the garbage that it puts in the head | A fixed number each time, and the next sweep is then due. |

A sweep still keeps about 200 bytes for each object in the store, and a reader keeps the tables of contents
that it has used. Both are in proportion to the volume, which `ENOSPC` bounds at 512 runs.

## Assertions

Every `assert`, `expect`, `unwrap`, `unreachable` and `panic` in the product's crates was read. Two depended on input: the
size of a frame, and the order of a run's keys. Both are now errors from reading back. The others state
what the same function has just established, that serialising to memory succeeds, or an invariant of the
protocol, which the simulator exercises.

## A welcome that did not fit

A mount that joins is sent every uncheckpointed batch in one message, which may be 64 MiB long. Writers wait once they know of 32 MiB, but each can add 24 MiB before it hears of the others, so four
floods at once made the welcome too long, and the newcomer's link broke again and again. Sending it in parts would have needed a new message, which an older build would skip and then serve a view with batches missing. The steward
now puts such a welcome off until the checkpoint that every writer is already waiting for. The simulator had not enforced the limit, and now does.

Its test then failed in another way. With every writer idle, the steward swapped the head only every six seconds, so the waiting newcomer took it for dead, took over, and suspended the id that it had itself been given. A mount
that awaits its welcome now keeps the steward renewing. A `tarn gc` was once suspended during such a flood on real mounts, and this may have been why, but that run was not traced.

## Extreme loads that are still slow

- **A flood of metadata makes compaction slow.** The hostile test `full::tiny_and_huge_xattrs` builds an index of 1 GB, which a debug build takes about four minutes
  to compact, and the test takes eighteen. While several mounts flood a volume at once, a mount that joins may have to wait for the next checkpoint.
- **A compaction rewrites the whole index, so its time grows with the volume.** With seven million fragments, `tarn gc` ran for over 200 s in a debug build on a busy machine.
- **Thousands of waiters for one lock slow a mount down.** With 5,000 of them, other users' work that takes
  about 60 ms took up to 1.9 s on a busy machine (`full::many_waiters_for_locks` in `crates/tarn/tests/hostile/`).
