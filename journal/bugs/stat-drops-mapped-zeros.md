# A racing `stat` made a mapping's zeros get lost

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 13437da5.

**How it showed.** On one mount, a program extended a file with `write` and stored zeros over the new bytes through a mapping, while other
threads called `fstat`. The zeros never reached the file, and nothing reported an error. A random test found it within seconds. It came
with [the fix for zeroed appends](fallocate-zeroes-mapped-append.md).

**Cause.** A zero beyond the least size that the kernel can have is no store. A GETATTR or a short READ that was computed before the write,
and noted after it, lowered that size again, though the kernel discards such a reply.

**Fix.** A reply lowers the least size only if no WRITE, store or newer size has overtaken it (`Node::note_reply_since`). A `read` into a
mapping raises that size as a write-back does.

**Cost.** None.

**Test.** `stat-drops-mapped-zeros`.

**Attacked.** Over 5,000 zeros were stored to the last bytes of a file while another mount appended to it, with and without racing `fstat` and fsync.
None was lost, and no other byte became zero.
