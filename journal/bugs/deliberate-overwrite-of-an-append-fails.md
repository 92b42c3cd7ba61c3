# A deliberate overwrite of an append fails (open)

**Found by** a tester of how files are written and read, in an attack on the fixes for old sizes, whose entries give it as their cost.

**How it showed.** On healthy mounts, `pwrite` gave `EIO` at the start of a record that had never moved. That offset had been the file's size, and then came one of these:

- A move further on. Each of [the mount's own appends](own-commit-forgets-an-old-size.md) leaves such a size, so no `stat` is needed, and an open descriptor is refused at up to 256 records.
- [15 overwrites](many-moves-hide-an-old-size.md) while the mount was idle, in a file that had had a move before.
- [A truncation and then a move](size-from-before-a-truncation-fails-a-write.md), while the mount was idle.

The first two are regressions from 15bb7dea. All three hold on 0c457dc2. [Another mount's trim](trimmed-log-forgets-an-old-size.md) of a file that has had a move now does the same.

**Cause.** A file counts its moves, but does not say where they were. So every size that a mount remembers is taken for overtaken.

**Why it stays.** To drop the sizes that only a mount's own commits have left was considered, and not built. The daemon cannot tell that no program has seen one: `lseek` gives it after an append, without a request.
And each `open` shows the size that the append before it left, which Python's then asks for, so the case would still fail. A silent overwrite of a closed record is worse than a false `EIO`, so all these sizes are kept.
A fix must mark the extents that have moved, which changes the format.

**Test.** `deliberate-overwrite-of-an-append-fails`, which is expected to fail.
