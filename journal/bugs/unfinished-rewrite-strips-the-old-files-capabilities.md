# An unfinished rewrite stripped the old file's capabilities

**Found by** a tester of the fixes to mappings and truncation.

**How it showed.** After an `open` with `O_TRUNC` and a crash, the file had its old bytes and no capabilities.

**Cause.** [Without `FUSE_ATOMIC_O_TRUNC`](../truncating-opens.md), the kernel removes them before any rewrite is staged.

**Fix.** That removal is left to the rewrite's commit, if its thread has just been given a handle and is seen to be in an `open`. A program's own removal sends the same request, so for a call that cannot be inspected they still go at once.

**Cost.** None.

**Test.** `unfinished-rewrite-strips-the-old-files-capabilities`.
