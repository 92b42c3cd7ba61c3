# `make` misses an edit behind an output whose namesake was read (open)

**Found by** a tester of [the fix for trees that are moved aside](make-misses-a-file-in-a-directory-made-for-one-moved-aside.md). It is partly a regression, from that fix (4ec3ad38).

**How it showed.** A mount moved `build` aside, made it again, and stalled while closing an output there. Another read the old output, and edited the source. The output came back newer than the edit, and `make` left it for good.
That happened in four runs of four, and in none on 9335c3d8. With deferred closes, the stalled mount's own edit is missed too.
No read is needed if a third mount is the steward and unmounts during the stall, since any file may then have been read (three runs of three, and none on 9335c3d8).
If `build` is removed instead, or the output is rewritten in place, 9335c3d8 also misses the edit.

**Cause.** The redo dates a file afresh if its old bytes, or now its namesake's, have been read. It [cannot tell a source from an output](make-misses-an-edit-behind-a-redated-output.md).

**Test.** `make-misses-an-edit-behind-an-output-whose-namesake-was-read`, which is expected to fail. Without the read, it holds.
