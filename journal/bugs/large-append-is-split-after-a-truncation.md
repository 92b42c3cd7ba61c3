# A large append is split after a truncation

**Found by** a tester of the core.

**How it showed.** With no fault. One mount had an uncommitted write at the end of a file of exactly 1 MiB. Another emptied the file, appended 2 MiB in one call, and closed. The first mount's close succeeded, and put its bytes in the middle of that record.

**Cause.** `Merge::of` takes appends to be whole if their first chunk begins at or beyond the old end (`is_whole`). Appends are cut into chunks of 1 MiB wherever their records end, so after a truncation, or a third mount's move, a later chunk can begin just there.

**Fix.** If the file has been truncated, or its appends moved, since the write looked at it, a chunk at the old end does not count as whole if an append by the same mount ends there (`may_continue_append`).

**Cost.** Nothing says where records end. So the write is also refused, with `EIO`, if one of that mount's records happens to end just there, as it always was one byte either side.

**Test.** `large-append-is-split-after-a-truncation` and `large-append-is-split-after-a-move`.
