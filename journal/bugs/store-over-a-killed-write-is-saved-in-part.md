# A store over a killed `write` was saved in part

**Found by** a developer, as what [an earlier fix](stores-over-lost-writes-are-saved-in-part.md) had left.

**How it showed.** A mapping stored `SnSn` over the `nnnn` of an unfinished call. That was killed and taken back, `msync` succeeded, and the file had `SoSo`.
With 100,000 separate stores the savepoint was given up instead, and the call was torn (`killed-write-beside-more-stores-than-a-savepoint-holds`).

**Cause.** A store of the value that a byte has cannot be seen, so the page should never have had bytes that might be taken back.

**Fix.** A fault on a page that could be stored to waits 20 ms for such a call. Then the call's pieces are *withheld* from that page, for `read` too, as if the call had yet to get there. They are put back when it ends, over any stores, and the pages are dropped before it returns
(`fs/src/staged/savepoint/withholding.rs`, `fuse/src/write_calls/withholding.rs`). So the store comes wholly before a call that finishes, and outlasts one that is killed. It is staged as whole pages, and leaves no fragments.

Bytes cannot be withheld once a program may know of them: if a `read` or another page has shown them, or they lie beyond the old end. Nor are they for a write through the kernel's pages, or beyond 4,096 pieces or 8 MiB of memory.
If such a call is taken back from beneath stores, or has too many among it, `msync` and `close` now fail, and the call is not torn.

**Other ways.**

- Failing every such `msync`, or keeping the call's bytes in those pages, would break `stalled-write-takes-a-store`.
- Waiting for the call without limit would hang a program that stores before it lets the call go on.
- Filling pages without the call, but laying their stores over it, mixes the two whenever the call finishes.
- Withholding bytes that have been read would overwrite a store that its program had knowingly made after them.

**Cost.** Such a fault, and each `read` of withheld bytes, waits up to 20 ms. A thread waits for the file's lock meanwhile.

**Two gaps** were at first only reasoned. Each then showed at the first try of its case.

- *A call that ends at a bad address* sends no last piece, and returns a moment before the daemon's thread gets the file's lock. Its own program then faulted the page in, still without the call's bytes.
  Such a fill now first looks at the writer, and ends the call if that has left it. It cannot just wait for the lock, whose next holder may be waiting for the page. A writer that runs for half a second without
  sleeping, while another call has the lock, is still taken to be in its call.
- *An append to a file that has just been truncated* was not committed by a fault, as other appends are. A store then gave it its offsets, which ended its savepoint. So it was worse than we had reasoned: the killed call left 2 MiB.
  A staged truncation fixes where the file ends, so such an append is now staged as a write at that offset, and the rules above apply.

**Tests.** Those two cases, `stores-amid-a-stalled-write-are-whole-or-reported`, `mapping-lacks-a-write-that-met-a-bad-address` and `store-over-a-killed-append-is-saved-in-part`.
