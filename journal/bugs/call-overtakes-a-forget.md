# A call that overtook a FORGET went by an old mode or size

**Found by** [the mirror's seeds](../mirror.md#what-they-found), in one of 60,000. No real mount has shown it.

**Cause.** The kernel can evict an inode, and make it again from the reply to a LOOKUP whose caller had stalled. The mirror learnt of that from the FORGET, which other requests can overtake.

**Fix.** It no longer goes by FORGETs. A node keeps what each LOOKUP showed until that has a receipt, which is usually its caller's next GETATTR. While one differs from the latest
attributes and no handle holds the inode, each request has the copy refreshed. That also covers a file that this mount's own writes have grown, which a FORGET did not.

We had expected receipts to slow warm requests, but only an outdated reply needs a look at its thread. A LOOKUP costs two small allocations more, which we have not timed.
An unseen caller gives no receipt, and an untraced one that asks nothing more gives none until it ends. If the inode then changes, each `stat` of it costs a call of our own, until it is opened or forgotten.

| Option | Why not |
| --- | --- |
| Drain the FORGETs before each GETATTR | The kernel interleaves them with requests, and several threads read, so this needs an empty queue and a barrier. |
| Wait for the receipt | A stalled thread would hold up every call on the file, and an unseen one would for ever. |
| Take the parent's lock as the receipt | It would serve any caller, but each change would stall the directory behind its slowest lookup. |

**Test.** Seed 11355 of `no_stale_page`, whose judge now excuses nothing.
