# A large append is split after a truncation

**Found by** a tester of the core.

**How it showed.** With no fault. One mount had an uncommitted write at the end of a file of exactly 1 MiB. Another emptied the file, appended 2 MiB in one call, and closed. The first mount's close succeeded, and put its bytes in the middle of that record.

**Cause.** `Merge::of` takes appends to be whole if their first chunk begins at or beyond the old end (`is_whole`). Appends are cut into chunks of 1 MiB wherever their records end, so after a truncation, or a third mount's move, a later chunk can begin just there.

**Test.** `large-append-is-split-after-a-truncation`. If the old size is one byte less, the write is refused and the record stays whole.
