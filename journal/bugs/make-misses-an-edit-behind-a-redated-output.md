# `make` misses an edit behind an output that a redo has dated afresh (partly open)

**Found by** a tester of [an attempted fix for stalled readers](resumed-commit-moves-an-append-whose-reader-stalled.md).

**How it showed.** A mount with deferred closes built an output, edited its source and stalled. An idle mount stalled too. The output came back newer than the edit, and `make` left it for good.

**Cause.** `Meanwhile::redate` moves only the files that may have been read, and so past this mount's own later saves. It has always done so after a listing of the directory, or a read of the old output. With that fix, it was enough that a suspended mount held the directory's attributes, as any does that has walked through it.

**Fix.** That fix is undone, so an idle mount's stall dates nothing afresh. The bug that it cured is open again.

**Still open** after a listing, or a read of the old output. Once a redo has dated one file afresh, it could do so for all its later saves. A prototype of that made the case hold. But it moves outputs that nobody has read
past other mounts' edits of their sources, which `make` then misses instead (`resumed-build-keeps-an-unread-output-old`), so it was dropped. The redo cannot tell a source from an output.

**Test.** `make-misses-an-edit-behind-a-redated-output`, and `make-misses-an-edit-after-a-listing`, which is expected to fail. Without the listing, it holds.
