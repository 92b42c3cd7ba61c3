# Programs that outlive their writes

**Partly replaced:** [the whole mount now stops](stopping-after-lost-writes.md), and no program is dated.

On a disk, whatever loses unsynced writes also ends the programs that made them. With `--restart` or `--rejoin` they go on.
PostgreSQL then [counted 1,130 of 10,000 committed rows](bugs/restart-makes-postgres-drop-committed-rows.md), and a vacuum lost the rest.
Failing the descriptor that had written was not enough: its other processes have their own, and open more.

## Who is refused

Only the last two of these options were built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Fail a seek through the failed descriptor. | A new session opens the file again. It is done too. |
| Refuse opens for writing while such a descriptor is open. | The writer can exit, and nobody hears of that close. |
| Refuse them until an fsync has reported the loss. | PostgreSQL opens a file for writing in order to sync it, so it would never recover. |
| Fail everybody's reads until then. | SQLite reads its log in order to recover, and syncs nothing first. A program that starts after the loss is entitled to the state of a crash. |
| Fail those of the program that wrote, of processes that had read its writes, and of those that share its memory. | It was built, and kept for a time. Each hunt found another kind of kin, and a worker that has only been told through a pipe is just like a bystander. |
| **Fail those of everybody while a descriptor that lost writes is open, and then of every program that had started before its close.** | Chosen. It guesses at no kinship. A bystander, such as a program that ships a log, gets `EIO` for writes that it never made. |

A forked process is as old as the `exec` whose memory it has a copy of, which the flag `PF_FORKNOEXEC` shows to any user. Otherwise PostgreSQL's next worker would pass for a new program.
An orphan is as old as its own fork, or a database that puts itself in the background could never recover.

The line is drawn at the close, and not at the loss. A close is a request that its program waits for, whereas a release is not, and a lapse has no moment that a daemon sees.
The kernel dates processes in ticks of 10 ms, so that close is answered only in the next tick. A command that follows it is then surely later.

The refusal ends when any fsync of the file has failed, or the writer's own `close`, or when the file is written afresh. The close must count, or a long-lived program could not open its SQLite database again.
A conflict after a short stall now counts as a kill does, but not for faults: our first try gave `SIGBUS` to two mappers that would have synced and stored again. Stores that a quota has refused do not: nothing that was staged has gone.

## Which calls are refused

| Call | What it gets, and why |
| --- | --- |
| `read`, `lseek`, `fstat` | `EIO`. |
| An open for reading alone | `EIO`. `shutil.copyfile` empties its target before it reads, and its `sendfile` ends at the kernel's size with no request. `sync FILE` opens with `O_NONBLOCK`, which passes. |
| `stat` by name | The size that the lost writes had given the file, as on a disk with a bad sector. A refusal [passes for a missing file, and lost data](bugs/refused-stat-has-a-saved-file-started-afresh.md), and the saved size is a wrong answer. The kernel is made to discard that reply, and still hands it to the caller. |

For that size, each write that extends a file updates one entry of the estate. Its cost has not been measured.

A copy that follows a refused rename may be a new program, as in `mv a b || cp a b`, or on another mount. So the target cannot be opened for writing while anybody reads the source.
The earlier rule followed the one process that had been refused. It missed `cp`, and barred that process for good.

## The kernel's one size, and its one set of pages

`sendfile` ends at the kernel's size without asking, and any lookup gave the kernel the committed one. Discarding that reply would not do, since the mirror then imposes the size by a call of its own.
So while a descriptor that has lost writes for good is open, the mirror and all lookups are shown the size of those writes (`fuse/src/lost_writes.rs`). Nobody may read the file then, so no program is owed the other size.

A fault on a cached page sends no request either, so a later program's pages reached an earlier one's mapping (`restart-shows-a-mapping-a-later-programs-pages`). We weighed these, and built the last:

| Option | Why not |
| --- | --- |
| A second FUSE node for later programs, with its own size and pages | It would mend both for good. But all the code takes a file's node id for its inode number. |
| Refuse later programs altogether while an earlier descriptor is open | A `tail -f` would keep a database from recovering. |
| **Refuse them only pages** | Chosen. Its price is `SIGBUS` for a later program that maps the file. The log says why. |

## A large read

The kernel turns an error in a later piece of a `read` into a short count, so no daemon can fail such a call. One that cannot keep its commit therefore ends short, and the read that carries on from there gives `EIO`.
Our first try remembered the thread. Its own test read on from another thread, as Node does, and was given the mixed bytes. It now goes by the handle.

## What this does not reach

- `sendfile` and its like [beyond the committed size](bugs/restart-ends-a-copy-of-lost-writes-as-if-complete.md), through a descriptor that was open already or can write, once the writer's has been closed. The kernel has one size for all programs, and a new one is owed the committed size.
- A mapping after a conflict, or one of a descriptor that an earlier program has opened since, if a new program has read the pages in.
- A new program that is told of the writes, such as the `cp` in `job > a && cp a b`. [A run](runs-that-lose-work.md) ends first.
- Changes that a lapse has lost after their commit, once their descriptors are closed. `tarn rejoin` lists those.

The way out would be to lose no write at a kill, by keeping staged bytes in the estate. That has not been built, and would not help a lapse.
