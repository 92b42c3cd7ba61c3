# Where does the daemon relax a promise on a guess about a program?

**A wrong guess should cost only time.** Three bugs had one cause: the daemon took a call's number, a name's suffix or a question about an attribute for a fact.
So we read each use of `Thread::waiting_call`, and all of `fuse/src/programs`. That found four more, which are mended. Paths are in `fuse/src` unless they name a crate.

## Relaxed only on positive evidence

| Where | What is relaxed | On what evidence | If the call is not understood |
| --- | --- | --- | --- |
| `attributes.rs`, `dispatch/outsiders.rs` | A directory's attributes skip other mounts' names, and a run's marks. | A 64-bit call that shows no attributes, or a stack that is checking permissions. | It waits. |
| `dispatch/outsiders.rs` | A FIFO is taken not to be opened. | A 64-bit call that is no open. | It counts as opened, [as it did not](bugs/32-bit-outsider-hears-of-a-close.md). |
| `inotify/src/eavesdroppers.rs` | An outsider is taken to add no watch. | A 64-bit call that adds none. | It is suspected, [as it was not](bugs/32-bit-outsider-hears-of-a-close.md). |
| `adapter/closes.rs` | The writes of a failed close are thrown away. | The caller is in `close`. | They are kept. |
| `files/handles/sync_all.rs` | A loss is not reported. | The caller is in `sync`. | It is reported. |
| `files/read.rs`, `kernel_cache/revocation.rs` | A READ of pages may fail in an outage. | The caller is in `sendfile` or its like. | It waits. |
| `locks.rs` | A lock outlasts a close during its wait. | The caller's descriptor is still open, [in a 32-bit call too](bugs/32-bit-late-lock-is-not-freed.md). | `EBADF`. |
| `attributes/truncation.rs` | A truncation to an old size is believed. | The caller is in `ftruncate`. | `EINTR`. |
| `write_calls/intent.rs` | A write at the end is no append, and a piece is not its call's last. | The call's arguments. | `EINTR`, or a short count. |
| `namespace/rename_race.rs` | A lookup under a stale name is answered. | The call is one of those known to be no rename. | `ESTALE`, and the call starts again. |
| `open_files/openings.rs` | A truncation waits for a close. | [The order of requests](truncating-opens.md). | No call is read. |
| `open_files/onlookers.rs` | An unlock does not commit. | [The rewriter cannot have inherited the descriptor](bugs/readers-unlock-publishes-half-a-rewrite.md). | It commits. |

The errors in the last column lose nothing, but they cost more than time, and are among [the known issues](../docs/known-issues.md#if-the-daemon-may-not-trace-its-callers).

## Still resting on a guess

These were read, and not shown on a mount.

| Where | The guess | What a wrong one costs |
| --- | --- | --- |
| `programs/sqlite.rs` | A lock within bytes 120 to 128 of `NAME-shm` is SQLite's. [The name alone](bugs/unlock-leaves-stores-to-a-file-named-shm.md) no longer counts. | It excludes other mounts, and its end leaves a mapping's stores unsaved. |
| The same | A lock that starts at byte 0x40000002 is SQLite's. | The end of that handle's shared locks leaves a mapping's stores unsaved. |
| The same | A first read of 100 bytes is SQLite's. | A failed read gives `ENOLCK`, and the removal of `NAME.lock` commits the file. |
| `programs/lmdb.rs` | A shared lock on only the first byte of a file with LMDB's magic number is LMDB's. | `EBUSY`. |
| `write_calls/intent/queued.rs` | An entry in a program's queue describes the write that matches it. | The write can be placed or measured wrongly. |
| `open_files/closing.rs` | A call with another number than `io_uring_enter` is no ring's, as a 32-bit program's seems. | Writes through a direct descriptor that it made without a worker are saved only after its close has returned. |
| `namespace/parents.rs` | A 32-bit program's rename is none. | A rename beside a moved directory can give another error than on a disk. |
| `permissions/set_id.rs` | A change of nothing that is not seen to be a `chown` announces a write. | A stranger's `chown(-1, -1)` succeeds, and changes nothing. |

`programs/git.rs` and `programs/ld.rs` only add waits for the store. `namespace/layers.rs` has [its own entry](bugs/asking-for-an-overlay-xattr-gives-a-lock-two-holders.md).
