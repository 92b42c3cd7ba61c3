# A truncation fails a write between two appends (open)

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** With no fault. A opened an empty file with `O_TRUNC`, B appended, C wrote at the end, B appended, and A closed. C's close gave `EIO`. At 9335c3d8 all three records were kept.

**Cause.** It is the cost of [a fix](large-append-is-split-after-a-truncation.md). After any truncation, `may_continue_append` takes two appends of one mount that meet at the old end for one record, which must not be split.

**Test.** `truncation-fails-a-write-between-two-appends`, which is expected to fail. Without `O_TRUNC` all three are kept.
