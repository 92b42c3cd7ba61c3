# A mapping undid a synchronous write, or a punched hole

**Found by** the first hunt, at ae38934.

**How it showed.** A write with `O_WRONLY | O_SYNC` returned, and a mapping on the same mount that stored elsewhere in the page put the old
bytes back. A hole was undone in the same way.

**Cause.** Only direct writes were guarded against write-backs. A synchronous write goes through the page, but the kernel unlocks that page
before it sends the WRITE, so it can be dropped and read again with the old bytes. A hole is zeroed in the page only after our reply.

**Fix.** Every write and hole is followed by a drop of the pages that may be older (`bypass.rs`). The request for a synchronous write may
hold one of them, so there the FSYNC that follows waits for the drop. Until then a write-back counts only [the bytes that were
stored](mapping-overwrites-other-mounts-bytes.md), or, if that cannot be told, all but those being changed.

**Cost.** One notification for each synchronous write or hole in a file that is also open for reading.

**Test.** `mapping-undoes-sync-write`.

**Attacked.** With four threads on one mount and on two, which made synchronous writes, holes and stores in their own parts of the same
pages, and checked every byte. It held.
