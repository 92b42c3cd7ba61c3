# Stores over a write that was then lost were saved in part

**Found by** one run of `contested-files-outlast-faults` on an overloaded machine, at c92e2b54.

**How it showed.** Just after its mount had been cut off for 2 s, a mapped file durably held only the low byte of each number in a record, over zeros.

**Cause.** [Only the bytes that differ from a page's twin count as stores](mapping-overwrites-other-mounts-bytes.md). A page was read with a staged write in it, and stored to.
The write was then thrown away, and the bytes that differed from it were laid over the file without it. That was prevented only if the page came through a handle which had itself lost
writes, and the kernel sends it through whichever was mapped last. The heir of a killed daemon did the same. b8319bb8 has the bug too, so judging stores by their values did not bring it.

The first run's logs were not kept. So that this was its cause is inferred, from the bytes and from the time of the cut. A harsher copy of that load, with 16 programs on one mapped file and only
such cuts, showed the same kind of record once in 96 cuts. With the fix it showed none in 140, and five write-backs were refused.

**Fix.** A discard notes the pages that can show its writes, and each stays noted until the kernel reads it again. Stores to such a page are refused, and reported as any refused page is,
unless its twin is just what the file has now. An heir does not know where the lost writes were, and notes the whole file.

**Other ways.**

- Staging the whole page would bring back writes that have been reported as lost, perhaps over another mount's.
- Refusing every page from before the loss would take stores that have nothing to do with it.
- Refusing only if a changed byte lies in a lost write misses a record that overlaps that write just where they are equal.

**Cost.** Unsaved stores to the rest of such a page are lost too, with an error, as may be others that the kernel sends in the same request. Nothing tells them from a longer record. Promise 159 has gained that exception.

Undoing a killed write had [the same bug](store-over-a-killed-write-is-saved-in-part.md).

**Tests.** `stores-over-lost-writes-are-saved-in-part` and `stores-over-a-killed-daemons-writes-are-saved-in-part`.
