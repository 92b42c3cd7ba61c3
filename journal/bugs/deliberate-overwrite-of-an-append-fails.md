# A deliberate overwrite of an append fails (open)

**Found by** a tester of how files are written and read, in an attack on the fixes for old sizes, whose entries give it as their cost.

**How it showed.** On healthy mounts, `pwrite` gave `EIO` at the start of a record that had never moved. That offset had been the file's size, and then came one of these:

- A move further on. Each of [the mount's own appends](own-commit-forgets-an-old-size.md) leaves such a size, so no `stat` is needed, and an open descriptor is refused at up to 256 records.
- [15 overwrites](many-moves-hide-an-old-size.md) while the mount was idle, in a file that had had a move before.
- [A truncation and then a move](size-from-before-a-truncation-fails-a-write.md), while the mount was idle.

The first two are regressions from 15bb7dea. All three hold on 0c457dc2.

**Cause.** A file counts its moves, but does not say where they were. So every size that a mount remembers is taken for overtaken.

**Test.** `deliberate-overwrite-of-an-append-fails`, which is expected to fail.
