# An append is split behind an overwritten chunk (open)

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** With no fault. B had an uncommitted write just beyond 1 MiB in an empty file. A appended 2 MiB, and A or a third mount overwrote exactly the first MiB. B's close succeeded, and put its bytes in the middle of the record.
If B wrote at the end of a file of 1 MiB that was then emptied, an overwrite of the four bytes before that place is enough.

**Cause.** `Merge::of` takes a whole chunk for the start of a record. What could show otherwise is the chunk before it, which the overwrite has replaced. This is what [two](patched-append-is-split.md) [fixes](large-append-is-split-after-a-truncation.md) left.

**Test.** `append-is-split-behind-an-overwritten-chunk`, which is expected to fail. If one byte less is replaced, B's close is refused.
