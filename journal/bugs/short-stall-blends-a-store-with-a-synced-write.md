# A short stall blended a store with a synced write

**Found by** a tester of the fixes to heirs and failed calls.

**How it showed.** A mapping stores balance=2000 over 1000, its mount stalls briefly, another mount writes and syncs balance=1005 over the same bytes, msync succeeds, and the file says balance=2005; a synced write of the old value is lost altogether.

**Cause.** [A fix](short-stall-loses-stores-beside-other-bytes.md) merged by value. So a byte that the other mount had written with its old value counted as not written.

**Fix.** That fix was undone.

**Cost.** The older bug is open again.

**Test.** `short-stall-blends-a-store-with-a-synced-write`.
