# Do the table and the replacing of daemons survive a stranger?

We read [the preloaded library](stat-table.md) and [the replacing of daemons](replacing-a-daemon.md) for suspects, and then ran them on real mounts.
**Nothing confirmed was lost, and no change on any mount left an answer stale.** The faults were where the library meets its process, and in the time while an heir is starting.

## The library

| Case | Cause | Fix |
| --- | --- | --- |
| `inherited-filter-kills-a-program` | A filter outlasts `exec`, but the library's note of it did not. `stat` died for `listmount`. | It counts its filters first, by calls that the loader has made too. The launcher tries its own filters on a child, and passes on how many are harmless. |
| `valgrind-warns-of-the-librarys-calls` | Valgrind does not know `listmount`. | A process that has no vDSO is taken to be emulated. |
| `signal-does-not-end-a-blocked-send` | An interrupted send was repeated if `poll` showed room, which says nothing of a datagram's receiver. So it hung. | It is repeated with `MSG_DONTWAIT`. |
| `dot-dot-ignores-a-mount-or-a-root` | Only a `..` above the path's start was checked. | Each is. So a path with `..` makes the real call if anything is mounted in the tree. |
| `table-answers-for-the-next-filesystem` | A device number is reused before a paused daemon sees its unmount. | The library notes the mount's unique id. |
| `table-outlasts-its-readers-rights` | After `setuid`, root's table stayed mapped. | Zeros are mapped over it, and its path is no longer kept in memory. A change by a raw system call still keeps it. |
| `table-fails-mlockall` | The table's 32 MiB of addresses count against the limit of 8. | They are given back first, unless another thread is reading just then. |

Taking `TARN_TABLE` out of the environment when a filter is installed would have been less code. It misses static sandboxes, and any that pass on a copy of their environment.

By reading we also found that a thread could read across two replacements of the table, the second of which brought back the first's generation. The process now counts its replacements.

**What held.** About 6,600 random changes on two mounts gave no answer unlike the real call's, in a run or out of one. They had staged writes, mappings, `fallocate`, `O_TMPFILE`, exchanges, hard links, extended attributes and owners,
and were asked about by path and by descriptor. `fakeroot`, `bwrap`, `gdb`, `strace`, `node`, `su`, `unshare` and `findmnt` gave the same output with the library as without. Answers were right after a lapse, and `cargo` and `make` missed no edit. We did not try `sudo`.

## Heirs

| Case | Cause | Fix |
| --- | --- | --- |
| `early-sigterm-restarts-an-heir` | The signal killed an heir that had no handler yet, so another was started. | It is blocked until there is one. |
| `mount-without-a-daemon-cannot-be-stopped` | In an outage each heir failed, forgot any SIGTERM, and wrote no pid file. | One that was asked to stop takes back the bequest, and each after the first writes the file at once. |
| The same | `tarn umount` of a busy mount waited half a second for a silent daemon at each of its 200 tries. | It waits once. |
| `heir-loses-a-relative-pid-file` | The path went through the first daemon's working directory. | It is resolved. |
| `kill-in-an-outage-lapses-a-lone-writer` | Heirs that failed left no trace, so the outage counted as a pause, and a `mkdir` that had returned was lost. | Each keeps recording that it is running. Doing so only at its start failed 3 runs of 7, since the last two attempts together can outlast the lease. |
| `call-outwaits-deadline-while-no-heir-starts` | An heir reads no request until it has joined. | [It now keeps their deadlines meanwhile](bugs/call-outwaits-deadline-while-no-heir-starts.md). |

**What held.** Appends of up to 1.5 MB, a counter under `flock`, SQLite, a mapping and renames ran on two mounts through about 60 upgrades and 70 kills, with the library loaded.
No upgrade gave an error, and no record was torn, doubled, or lost after its fsync. These held too:

- Waits for locks, and their signals, across two replacements. Unlocks and exits during a kill.
- Unlinked, replaced, `O_TMPFILE` and `O_PATH` files, with a `tarn gc` after the write lease.
- Runs, batches and `--async-close`, with small and large files. Git's hook, and `tarn watch`.
- Another mount's changes to mapped, open and running files while there was no daemon.
- Mounts that had been idle for 130 s, with a lock or an open file.
- Two upgrades at once, an unmount during one or just after a kill, and a killed agent.

After a kill, one SQLite connection in each of two runs waited out its busy timeout of 30 s, and the others made almost no progress meanwhile. We guessed that its failed descriptor kept its lock. [A trace](replacing-a-daemon.md#databases) shows SQLite taking our refusals for a busy lock.
