# A large append is split after a truncation

**Found by** a tester of the core.

**How it showed.** With no fault. One mount had an uncommitted write at the end of a file of exactly 1 MiB. Another emptied the file, appended 2 MiB in one call, and closed. The first mount's close succeeded, and put its bytes in the middle of that record.

**Cause.** `Merge::of` takes appends to be whole if their first chunk begins at or beyond the old end (`is_whole`). Appends are cut into chunks of 1 MiB wherever their records end, so after a truncation, or a third mount's move, a later chunk can begin just there.

**Fix.** If the file has been truncated, or its appends moved, since the write looked at it, a chunk at the old end does not count as whole if an append by the same mount ends there (`may_continue_append`).

**Cost.** Nothing says where records end. So the write is also refused, with `EIO`, if one of that mount's records happens to end just there, as it always was one byte either side.

**Test.** `large-append-is-split-after-a-truncation` and `large-append-is-split-after-a-move`.

**Attacked.** About 2,500 random scripts with records of 1.5 to 6 MiB split none, where the build before split five. Shared logs, `tail -f`, rotation by `truncate`, and one `>` beside `>>` gave no new error.
The cost needs no coincidence if the other truncation leaves the records where they are: A opens with `O_TRUNC`, B appends, C writes at the end, B appends, A closes, and C's close now fails.
Where two mounts kept seeking to the end and writing, beside a third's appends of the same length, 29% of their opens ended in `EIO`, against 22% before. To remember which chunk ended the file might spare the first case.
