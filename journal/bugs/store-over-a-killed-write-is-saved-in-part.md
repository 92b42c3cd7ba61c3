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

**What is left.** If such a call ends at a bad address that the daemon had not foreseen, it returns a moment before that thread gets the lock. Until then the mapping shows the old bytes, and a store there can mix with the call's.
Appends are not withheld. A page that shows one commits it first, unless the file has been truncated since its last commit, and there a store over a killed append can still be saved in part. Both were reasoned, and not seen.

**Tests.** Those two cases, and `stores-amid-a-stalled-write-are-whole-or-reported`.
