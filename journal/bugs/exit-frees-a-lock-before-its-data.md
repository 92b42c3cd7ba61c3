# An exit frees a lock before its data

**Found by** a tester of the clients and connectors.

**How it showed.** Programs on several mounts each took a lock file, raised a counter in another file, and exited. The counter reached 115 of 120, with no fault and no error.

**Cause.** An exit closes descriptors in the order of their numbers, and each close waits for its commit. The lock file is opened first, so its close ended the `fcntl`
lock while the data was still staged. `flock` and open-file-description locks were safe, since the kernel releases open files only after all the closes.

**Fix.** A close that ends a lock looks at whether its thread is exiting. If so, it first commits the files that the process has yet to close. Those closes would commit them a
moment later, so nothing is published that would not have been. `/proc` no longer lists the descriptors by then, so each handle keeps its `Holders`: the process that opened it, and those that have
written through it, each until it closes the handle. If an outage fails those commits, the lock is kept, and they are tried again before it is given up.

**Cost.** One read of `/proc` for each open for writing, for each close that ends a lock, and for a close by another thread than the opener's first.

**Still open.** A daemon in another pid namespace cannot tell an exit from a `close`. To commit at every close of a locked file would publish half of whatever else a living
program is rewriting, as [it once did for LMDB](lmdb-close-publishes-half-a-copy.md). To keep the lock until those files are closed would keep it for as long as the program has a log open.
A mapping's stores name no process, so [some are missed](exit-frees-a-lock-before-unattributed-changes.md).

**Test.** `exit-frees-a-lock-before-its-data`, and `unseen-exit-frees-a-lock-before-its-data`, which is expected to fail.

**Attacked.** It held for `write` and `sendfile` through own, inherited and duplicated descriptors, with many threads, and for a kill in outages of 3 s, 12 s and over two minutes. Beside mappings, it
[missed truncations, holes and copies](exit-frees-a-lock-before-unattributed-changes.md). With `flock`, the longest outage outlasted the exit, whose writes were then thrown away and logged as lost, and the lock was freed.
