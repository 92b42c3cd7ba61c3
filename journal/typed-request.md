# How does a new kind of request reach every feature that wraps requests?

**By one row of a table.** A request is decoded once, one context goes with its work, and an `EIO` carries its cause to the reply. No behaviour was meant to change.

## The problem

Twelve files matched on opcodes, and most parsed the arguments again. Five task-locals carried a call's thread, user, party, start and flights. Some sixty places made a bare `EIO`.

## The table

| Option | Why not |
| --- | --- |
| Each feature matches on the decoded enum. | A match with a default arm misses a new variant silently, and one without has forty arms. |
| A set of flags for each request. | There would be over twenty, and a row that forgets one compiles. |
| **Five columns, each an enum that every row must fill.** | This was chosen. Features ask about the *effect*, so a request that makes an inode is drained, vetted, refused and taken back without being named. |

A new opcode needs a variant and the line that decodes it, a row, and a handler. The compiler asks for the last two.

## The context

It is one value, but it is not passed as an argument. That would have changed over a hundred methods of `Mount`, and every transaction, for waits that are many calls deep.
So it is swapped into a thread-local around each poll, and around the drop of the work, which can end a change in flight.

A nested deadline, or a count of flights, swaps only its own field. A copy of the whole context would not do: what the inner work learns must reach the reply, even if that work is dropped half-way.

## The causes

`Errno(ENOENT)` stays as it was, now as a variant of `Error`, beside `Io(Cause)`. So only the places that made or matched `EIO` changed. The price is that `Errno(EIO)` still compiles and matches nothing, so `scripts/lint.sh` refuses it.

**No decision goes by the cause yet.** Those that asked "is it `EIO`, and is there an outage?" ask the same as before. To narrow them to `Cause::Unreachable` changes which writes are kept, and needs tests of its own.

## The cost

None showed, but the figures are rough. One thread called in a loop three directories down, on three cores of a busy machine. Both were release builds, which took three turns each.

| Microseconds | b7901267 | With these changes alone |
| --- | --- | --- |
| `stat` | 97, 65, 69 | 63, 62, 62 |
| `open`, `read` and `close` | 1,426, 471, 193 | 190, 202, 137 |
| `mkdir` and `rmdir` | 250, 246, 252 | 224, 276, 226 |

Other work disturbed the first runs, so this shows no gain either.

## `O_TMPFILE` was left out

It was to show that an opcode is one row and one handler, and in `fuse` it would be. But its `linkat` gives an orphan a name, which [the format](../docs/format.md) forbids.
A compaction lists the orphans in the runs that it surveys, and only later asks the mounts which they hold. A file that was linked and closed in between would be held by nobody, and would lose its bytes.
So the compaction must first learn of later links, which is a change of protocol. To offer the open without the link would be worse than `EOPNOTSUPP`, on which programs fall back to a temporary name.
