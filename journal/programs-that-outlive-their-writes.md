# Programs that outlive their writes

On a disk, whatever loses unsynced writes also ends the programs that made them. With `--restart` or `--rejoin` they go on.
PostgreSQL then [counted 1,130 of 10,000 committed rows](bugs/restart-makes-postgres-drop-committed-rows.md), and a vacuum lost the rest.
Failing the descriptor that had written was not enough: its other processes have their own, and open more.

Only the last two of these options were built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Fail a seek through the failed descriptor. | A new session opens the file again. It is done too. |
| Refuse opens for writing while such a descriptor is open. | The writer can exit, and nobody hears of that close. |
| Refuse them until an fsync has reported the loss. | PostgreSQL opens a file for writing in order to sync it, so it would never recover. |
| Fail everybody's reads until then. | SQLite reads its log in order to recover, and syncs nothing first. A program that starts after the loss is entitled to the state of a crash. |
| Fail the reads of every program that was running at the loss. | A program that ships a log would get `EIO` for good, for writes that it never made. It needs no guess at who belongs to the writer, and made `restart-shows-a-told-worker-its-file-without-its-writes` hold. But 3 of 10 other cases then refused a bystander, and a worker that had started later was shown the file, though it shared the server's memory. |
| **Fail the reads, seeks and `stat`s of the program that wrote.** | Chosen. |

A program is here one `exec` and all that has been forked from it, since those may share its memory or have a copy. The kernel's flag `PF_FORKNOEXEC` shows that, to any user.
It has been told once any fsync of the file has failed, or the writer's own `close`. The close must count, or a long-lived program could not open its SQLite database again.

Two more kinds of process are refused while that program runs, since they are seen to rely on its writes: those that have read the file while it had uncommitted writes, and those that map the same shared memory.

No rule can do without such evidence while other programs are promised the last commit. In `lost_extensions.py` a program hears of the writes through a pipe and must then be shown the last commit, and a told worker does just the same.
The way out would be to lose no write at a kill, by keeping staged bytes in the estate. That has not been built, and would not help a lapse.

What this does not reach:

- Processes of another `exec` that share only messages with the writer, or have outlived it. Their next fsync fails, as before.
- An orphan, if the daemon may not see where its stack begins.
- A `stat` by name, whose refusal [lost data and was withdrawn](bugs/refused-stat-has-a-saved-file-started-afresh.md). Nor `fstat`, if the daemon cannot inspect the call.
- `sendfile` and its like [beyond the committed size](bugs/restart-ends-a-copy-of-lost-writes-as-if-complete.md), once the file has been looked up.
- A mapping of pages that another program has read in since.
