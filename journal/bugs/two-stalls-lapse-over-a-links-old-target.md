# Two stalls lapse a mount over a link's old target (open)

**Found by** a tester of [the fix for trees that are moved aside](make-misses-a-file-in-a-directory-made-for-one-moved-aside.md). It is a regression, from that fix (4ec3ad38).

**How it showed.** A mount with deferred closes moved a tree aside, made a directory where the tree had a link, and stalled twice before storing that. Another read through the link in the first stall, and renamed its target in the second.
The first mount lapsed, in three runs of three, and in none on 9335c3d8. If the link itself is removed, 9335c3d8 lapses too.

**Cause.** By reading: `Meanwhile::namesakes` follows the link with `destinations`, which takes leases. The names on the way so become premises of the repeated change, as they already did through `breaks_tie`.

**Test.** `two-stalls-lapse-over-a-links-old-target`, which is expected to fail. Without the rename, it holds.
