# A slow open with `O_TRUNC` lost stores that came after its truncation

**Found by** a developer who was working on related bugs, and first recorded in ffe44331.

**How it showed.** An open with `O_TRUNC` was waiting for a page that was being read from a slow store. Another program wrote to the emptied
file, and stored over those bytes through a mapping. Its fsync succeeded, and the file had the write but not the stores. It came with [the fix
for write-backs that undid such an open](write-back-undoes-o-trunc.md).

**Cause.** Every write-back was ignored until the open had dropped the file's pages.

**Fix.** Only what lies beyond the file's present end is ignored.

**Cost.** If the file is extended during such an open, stores from before the truncation may reach the new part, as they could before either fix.

**Test.** `slow-o-trunc-drops-later-stores`.

**Attacked.** During the held-up open, stores went to a page that the file only partly covered, and to a hole below a later write, beside a page that was dirty
from before the truncation. A new mount read just the later bytes.
