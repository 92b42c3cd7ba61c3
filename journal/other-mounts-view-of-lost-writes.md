# What do other mounts see of lost writes?

[The stop](stopping-after-lost-writes.md) protects only the mount that has outlived them. An independent hunt listed four ways in which another mount goes on without them.
One build had a switch for each remedy. **Three are now mended in part, and one is open.** The times are rough: medians of 15, in one run on four busy cores, with a store of 30 ms.

| Build | A lone mount rewrites a file | It commits to SQLite | It appends and closes | Two mounts each append and sync | Rotating a dead mount's synced log |
| --- | ---: | ---: | ---: | ---: | --- |
| As it was | 34 ms | 143 ms | 34 ms | 72 ms | works |
| Appends are marked until their commit | 33 | 144 | 34 | 73 | works |
| They are marked while their descriptor is open | 35 | 141 | 33 | 76 | `EIO` |
| A lone mount's mark waits for the store | 67 | 207 | 35 | 74 | works |

## A rename without a dead mount's appends

[The first design](marks-of-unsaved-writes.md) spared logs a mark. The trial set one at the first append after each commit, with the reason of a new file, which other appenders' `fsync`s pass over. A mount that was out of touch did without it, so that a log goes on through an outage.
The case then held, and so did over 600 others, the checker's `logs` and `stalls`, and the simulator's tests. It cost two mounts nothing that showed, and was landed.

The full suite then failed `waiters_for_one_key_are_served_in_turn`, whose twelve mounts share one log. An `fsync` waited 13.6 s, or 4.4 rounds of the queue where 4 are allowed. The marks' key has one holder at a time, so each append and each `fsync` takes a further turn.
That slows the use that appends are made for, in step with the number of mounts, so the mark was taken out again.

A second trial spared a file once this mount had synced its appends, or had seen another mount commit between two of its own. Each mount's *first* append still took a turn, and that test still failed. 4072c6c1 took it out.

A third marked only where this mount had made the last commit. In that test a mount twice got to append again before the others had committed, and a `chmod` waited 15 s.

**The mark is now set only for a file that this mount has written alone, and whose appends it has not synced** (`fs/src/drafts.rs`). That is a draft that one mount builds in several steps, or a long `>>` to a file of its own.
It costs such a file one transaction and its second copy for each commit of appends, and no PUT. A synced or shared log pays once at most. Its loss is as it was, and so is that of appends to another mount's file, and both stay listed.

A mark that lasts as long as the descriptor would cover a cut too. But it turns every open log of a vanished worker into a loss, and of every fork and snapshot, though nothing is missing. That needs an operator for no reason, and is the worse bug.

## A lone mount's first second of writes

With the mark stored before the write returns, the case holds, and so do 22 cases of lone mounts in outages. But each save in place then waits for two PUTs, on the most common kind of mount.
The trial also made `tarn batch` and rebuildable directories wait, which would have to be undone from the adapter, since only that knows of batches. What it buys is small: every program that knew of the write has died with that mount, and the next finds the file as after a disk's crash.

**So only the first write to a file that was opened empty waits**, as one from `mktemp`, and not in a batch or for SQLite's journal. Its loss empties a saved file, and such opens are rare. It costs them one PUT.
A shell's `>` is left out, though it too can leave an empty draft, since each would go from two PUTs to three. To keep the mark through the close of the shell's duplicate would move that PUT to every command that writes nothing. That was not built.

## A writer's `fsync` without a dead mount's writes: open

With that `fsync` failing once, the case holds, and so do 14 cases of databases. But after a mount has died in a large transaction, SQLite's first query on another gives `SQLITE_IOERR_FSYNC`, since it syncs the journal before it rolls back. That is a false error after an ordinary crash, in place of a success through a descriptor that made none of those writes.
SQLite's journal could be exempted by its name, but no other database's. The manual of 0.2.0 promises that such an `fsync` does not fail, so that would withdraw a promise from them.

## Another mount's swap of directories, before kept writes

The keeping mount can mark the directories above its file only once the outage is over, and the other mount can rename them at that same moment. Marks that are set beforehand would cost each new file a write for every ancestor.
The renaming mount could look for marks beneath the directory, but that takes time in the size of the tree. To ask every mount at each rename would make all of them wait for one that has stalled.

**But writes are kept only after 40 s of an outage, which the other mounts see too**, since the steward answers them that it has no write lease to give. After one, a directory's rename or `fsync` asks every mount to save the root, by the question that marks use. A mount answers that once it keeps no writes beneath the directory.
If all answer within 1.6 s, nobody asks again until the next outage. Otherwise the call asks about its own directories, for up to 30 s, so that one large upload holds up no others. It needs no new message, and a mount of 0.2.0 answers at once.

It costs nothing until such an outage. A mount that starts afterwards does not know of it, nor does one that has heard no steward meanwhile, nor any if the keeper alone was cut off from the store.
