# How is a copy made of a state that really was?

**Only if nothing was confirmed that it lacks. The steward checks that for each checkpoint, and a reader for the lanes.**

## The problem

A close is confirmed once its own lane has it. A program can then act on another mount, and Tarn sees no link between the two changes. So neither the order in which the steward hears of batches nor their Lamport stamps follow real time.
An independent hunt through e47d27c6 got a fork with `done` and without `data` in 7 runs of 7 from a machine with no route to the mounts, and with one short cut otherwise. Every point was such a checkpoint.

A copy is a *moment* if it lacks nothing that had been confirmed before something in it was made. Two moments together are one.

## The options

None of the others was built, so they have reasons and no numbers.

| Option | Verdict |
| --- | --- |
| Stamps from a clock, with a wait before each confirmation | It would make every prefix a moment, but safety would rest on clocks, and a mount that is cut off could confirm nothing. |
| Confirm only once the steward has heard | Every close would depend on the steward. |
| Hold all confirmations for each checkpoint, and trust that they were held | Safety would rest on a timer, and each checkpoint on the slowest mount. |
| Checkpoint only at moments | The parts of a recovered tail are none, and a stalled mount would hold up the bound on the lanes. |
| **Check afterwards, and say in the head if the check has not passed** | Chosen. No checkpoint waits, and a pause is needed only for progress. |

## The steward

As a checkpoint begins, the steward asks each writer for its last confirmed slot. If none is beyond what it knew, the tail was a moment. For a writer that does not answer it lists that lane, so an idle mount that has stalled is not suspended for this.
One that has a segment which it has not reported is asked for a sign of life, since there can be no point until it reports or is sealed.

A busy volume fails that check by chance. A second try is made when a fork waits or the last point is 5 s old, and first has the writers put off their confirmations until the question comes, for 0.5 s at most.

**The head has no spare field at level 2**, and most volumes are at that level. So an index that has not passed has the time 0, and is *undated*. Release 0.2.0 reads that as a point of 1970, and dates the next checkpoint as ever.
If it keeps such a point, we leave it out. A volume with no lanes left is a moment whatever its head says.

The parts of a checkpoint now end exactly where its tail ended, so the last part is the moment. That replaced the steward's own memory of a half-recovered index, which its successor lacked.

## A reader

It reads the lanes and lists them again. They are a moment if none has moved, or if only one has since before the reading, which covers a single mount and a shared lane. After three passes it waits for a dated index that covers them, and gives up after about half a minute.

**A wrong belief.** The code said that tails make a moment with any later head. They do only with a dated one, or with a part of themselves, so a fork that must pin a later head checks that.

## What it costs

- Two small messages for each writer and checkpoint, and one LIST for a writer that is late.
- On a busy volume, closes wait for one round trip to the slowest mount, about every 5 s.
- An export, a diff, a merge, or a fork with no route to the mounts, waits for the next point if several mounts keep committing to their own lanes.
- A busy volume has fewer points. An undated index also breaks the record of changed inodes, so `tarn diff` compares runs across it.
- With history off, a volume has no point while its index is undated.

Six mounts on three cores of a busy machine closed small files in a row, and six forks were made each way. Each row is one run, so the figures are rough.

| Store | Closes a second | Build | Fork with a route, s | With none, s | p99 of closes, ms |
| --- | --- | --- | --- | --- | --- |
| 20 to 80 ms | 230, in the shared lane | Before | 0.4 to 0.6 | 1.3 to 5.4 | 116 |
| | 236 | After | 0.4 to 0.6 | 0.8 to 0.9 | 113 |
| | 38, in their own lanes | Before | 0.4 to 0.5 | 0.8 to 1.0 | 87 |
| | 38 | After | 0.4 to 0.5 | 2.8 to 3.9 | 87 |

A tester found no wrong answer and no refusal on bad links, but these waits, in single runs:

| Beside three busy mounts | Before, s | After, s |
| --- | --- | --- |
| One fills an uplink of 4 Mbit/s. A fork with a route, and an export | 3.3, and 2 | 8 to 23, and up to 22 |
| The store takes 0.3 to 0.9 s. An export, or a fork with no route | 6 to 15 | 15 to 31 |
| It takes 0.8 to 1.5 s. The same, with 21 s between two points | Not run | 33 to 42 |

They were not traced. A mount whose answer takes over 0.3 s gains nothing from a pause, and a reader's listing has segments that are not yet confirmed.

## What is left

A mount of 0.2.0 cannot be asked, and its steward asks nobody. To look in the store for such mounts would leave a busy one's volume with no points, so they are left out.

A tester found that `tarn move-log --accept-loss` keeps an undated index, which then counts as a moment since no lane is left (`lost-log-leaves-a-later-fsync-without-an-earlier-one`). It should go back to the last point, as a rollback does. There was no time to build that.

## How we know

`tools/model/tests/points.rs` has both rules. The simulator's `moments` judge holds every point of every seed against the order of real time, and `src/tests/moments.rs` forks beside a job and cuts.
The checker dates a fork's survey from the last write that it shows, and so owes it all that was confirmed before that.
