# A record moves after its own mount has read it

**Found by** a tester of the core.

**How it showed.** With no fault. One mount had an uncommitted write at the end of a file. Another appended a record, extended the file with `fallocate`, read the record and closed. The first mount's close then moved it.
A hole or a write at or beyond the append does the same as `fallocate`.

**Cause.** Such a change gives the appends their offsets (`Staged::fit`), so a read does not commit them first. It reports only committed extents as shown (`plan` in `fs/src/read.rs`). They are then committed as appends, which may move.
So are appends behind an uncommitted `ftruncate`.

**Fix.** A read notes how far it has shown such appends, and their commit reports that, as a read of committed ones would (`Staged::note_read`). To report it at the read would have fixed other mounts' appends
at those offsets too, and so failed this very commit. To commit before the read would have published half a truncation.

**Cost.** Such a commit takes the lease that a read of appends needs, and sends one message. The other mount's earlier write fails with `EIO`, as it does after any read.

**Test.** `read-append-moves-after-a-change-beside-it` and `read-append-moves-after-a-truncation-before-it`.

**Attacked.** The record stayed where it had been read with the steward on each of three mounts, with the other writer paused, with the steward killed or paused before the commit,
and with the reader killed, paused or unmounted after it. An unread record still made way each time.
