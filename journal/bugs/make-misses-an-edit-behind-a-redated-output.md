# `make` misses an edit behind an output that a redo has dated afresh

**Found by** a tester of [the fix for stalled readers](resumed-commit-moves-an-append-whose-reader-stalled.md).

**How it showed.** A mount with deferred closes built an output, edited its source and stalled. An idle mount stalled too. The output came back newer than the edit, and `make` left it for good.

**Cause.** `Meanwhile::redate` moves only the files that may have been read, and so past this mount's own later saves. It has always done so after a listing of the directory, or a read of the old output. Since that fix, it is enough that a suspended mount held the directory's attributes, as any does that has walked through it.

**Test.** `make-misses-an-edit-behind-a-redated-output`. If the idle mount does not stall, it holds.
