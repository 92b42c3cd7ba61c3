# `tarn diff` skipped a damaged lane

**Found by** a tester of backup and restore.

**How it showed.** If a crashed mount's lane has a damaged segment, `tarn diff` exits with 0 and leaves out every change from there on, with no warning.

**Cause.** It never asked its view what was wrong with the lanes. Nor did `tarn restore`.

**Fix.** Both take their views with `StoredView::take_whole`, which fails with the first flaw, unless cleanup explains it.

**Cost.** None.

**Test.** `diff-skips-a-damaged-lane`.
