# The kernel's caches as a crate with no I/O

## The problem

The kernel takes a reply when its caller next runs, and tells us nothing. Each race that follows from this had been found on a real mount, by luck,
and had added a note to `Node`, which reached 32 fields. That code read clocks and `/proc`, slept and spawned, so no test could choose its schedule.

## The shape

| Option | Verdict |
| --- | --- |
| Only the record in the crate, and the waits left in `fuse` | The races are in the waits, so a test would have run a copy of them. |
| State machines by hand, with `handle(now, event)` and `poll_action()` | Not built. Catching up has eight waits in a row, and one races three proofs against three watches for a deadlock. Spelling out those states would have been a rewrite, and a queue of actions is a lock for the whole mount. |
| **A record, and `async fn`s over a `Driver`** | Chosen. The compiler makes the state machines. Actions come out as values, and every wait and observation is the driver's. The crate has no runtime. |

The driver is a type parameter, so a warm request boxes nothing more. It reads the clock and `/proc` only where it did.
A warm `stat` at depth two took the daemon 17.6 to 24.1 µs of user time before, and 17.7 to 23.6 after, with means of 19.8 and 20.5. That is six runs each on a
very busy machine, so a loss of a few percent is not ruled out.

`Node` has ten fields. A later request, a new holder of a lock, a naming and a used handle became one `Receipt`, and the looks at a sleeping
caller one method. A stamp ends in a `Receipt` too. The receipts for cached names keep their own table: they go by thread, and need a time.

**It did not get shorter.** The 3,700 lines became 3,900 in the crate and 700 in `fuse`. The trait, its implementation and a comment on each
public item cost more than the merging saved. We had expected the write token to have killed the former sizes and the correction after appends.
It has not: appends still float, and a write that cannot be inspected is still in doubt.

## The seeds

`crates/mirror/tests/seeds` runs the real mirror against a model: one file of two pages, and two directories among three names. Two to five threads
make twelve calls each, and can lose the processor for up to 600 ms between steps. Once a call or another mount's close has returned, every later
state of the kernel is judged against that. A seed takes about a millisecond.

The model leaves out local writes and stores, the ends of read leases, outages, the moving of main nodes, and pruning. Threads change only at awaits. Its daemon repeats the
order of `fuse`'s calls by hand, so a mistake in that order would not show.

### What they found

All five were there before the split. None has been reproduced on a real mount. The counts are of 50,000 seeds in each of the scenarios concerned, with only that fix undone.

| Race | Failures | Fix |
| --- | --- | --- |
| An alert's catching up outlived its node. The next record of that inode was credited with one of the old record's changes, and so missed a real one. | 142 | Pin the record. |
| A mode changed and changed back while a refresh held the one in between. A later call saw no news, and relied on that refresh. | 15 | A refresh that has been contradicted reads again. |
| A notification raised the size after a later truncation had been passed on. It was either slow, or sent for a size that had been overtaken. | 10, and 31 | Catching up outlasts it, and an overtaken size is read again. |
| A short READ lowered the size after the file had grown back. | 1 | Read again. |
| The kernel evicts an inode and makes it again from an old LOOKUP's reply. A GETATTR overtakes the FORGET, and its own reply is discarded. | 1 | [Receipts for LOOKUPs](bugs/call-overtakes-a-forget.md). |

Our first fix of the third compared a size with the last one told. The seeds showed that this can be a stale one too.

Two kinds of failure were the judge's. A READ beyond the end, or a notification, can leave a size between two true ones while the close is still waiting. And a rename
on this mount need not count until it has returned.

### Sabotage

Each line breaks the mirror in one place. The counts are of 4,000 seeds in each of six scenarios, as in the everyday run.

| Sabotage | Failures | Sabotage | Failures |
| --- | --- | --- | --- |
| Never refresh | 7,858 | A repeat of a stamp is not voided | 53 |
| A discarded refresh counts | 1,488 | Old pages stay | 2,367 |
| Late unconditional replies are ignored | 372 | Their dropping is not awaited | 1,731 |
| A reply counts once it is sent | 888 | Short READs are ignored | 1 |
| Any sleep is a receipt | 185 | A name's life is not rounded to ticks | 501 |
| Rival replies are ignored | 10 | A name is admitted unchecked | 68 |
| A contradicted LOOKUP is not voided | 1 | The gate ignores tenures | 998 |
| Evictions are ignored | 2 | A renamed name is not followed | 207 |
| Any change time is the stamp | 166 | An overdue name is not dropped | 40 |

Three were caught only once or twice, so run `scripts/test-long.sh mirror` after a change to the crate.
