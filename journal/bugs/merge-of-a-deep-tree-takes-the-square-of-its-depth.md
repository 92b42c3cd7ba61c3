# Merge of a deep tree takes the square of its depth

**Found by** [an attack on the new merge](../attacks/safe-merges.md).

**How it showed.** A chain of 200 directories took 1.3 s, and one of 1,200 took 35 s.

**Cause.** Each look at a path walked it from the top, and the daemon answers each name.

**Fix.** Paths of over 45 names start from a directory on the way that is kept open (`volume/src/merge/landings.rs`).

**Test.** `merge-of-a-deep-tree-takes-the-square-of-its-depth`.
