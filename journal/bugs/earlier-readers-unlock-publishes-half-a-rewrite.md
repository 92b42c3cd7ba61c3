# An earlier reader's unlock published half a rewrite

**Found by** a tester of [the fix for later readers](readers-unlock-publishes-half-a-rewrite.md).

**How it showed.** A program that had the file open before its rewrite began took a shared lock and gave it up. Another mount read the first half.

**Cause.** The rewriter might have inherited that descriptor, and so be the lock's holder.

**Fix.** The unlock looks. If the rewriter has no read-only descriptor of the file, and has not closed or locked through this one during its rewrite, it is no holder.
The end of a shared lock then commits nothing, and nor does that of an exclusive one which was taken after the last write. Any doubt commits, as before.

**What is left.** A rewriter that also has the file open only for reading, or that writes through a mapping or with other processes, still has its half committed.

**Test.** `earlier-readers-unlock-publishes-half-a-rewrite`. `unlock-keeps-its-holders-rewrite-back` still holds.
