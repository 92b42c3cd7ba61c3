# A record moves after its own mount has read it

**Found by** a tester of the core.

**How it showed.** With no fault. One mount had an uncommitted write at the end of a file. Another appended a record, extended the file with `fallocate`, read the record and closed. The first mount's close then moved it.
A hole or a write at or beyond the append does the same as `fallocate`.

**Cause.** Such a change gives the appends their offsets (`Staged::fit`), so a read does not commit them first. It reports only committed extents as shown (`plan` in `fs/src/read.rs`). They are then committed as appends, which may move.

**Test.** `read-append-moves-after-a-change-beside-it`. Without the `fallocate`, the other mount's commit is refused and the record stays.
