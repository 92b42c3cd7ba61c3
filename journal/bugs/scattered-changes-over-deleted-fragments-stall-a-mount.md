# Scattered changes over deleted fragments stalled a mount

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in e0b7e1ea.

**How it showed.** A mount had made tens of thousands of separate stores or writes to a fragmented file of 200 KB, and another then replaced those fragments. The first mount's next `read` or commit
kept its daemon busy for up to 73 s. It was suspended, and lapsed. For writes that was always so. For stores it began when filler was kept over so many fragments.

**Cause.** The transaction looked up the extents under each change. Each of those scans stepped over all the deleted keys between there and the next two extents, so the time grew with the square of their number.

**Fix.** A transaction remembers its last short scan, and answers the next from that if it can. Scans show the keys as they were before the transaction, so the answer is the same.

**Cost.** None.

**Test.** `scattered-changes-over-deleted-fragments-stall-a-mount`, whose two files took 17 and 9 s of processor without the fix.

**Attacked.** 100,000 random scans, mixed with writes, agreed with a plain map (`mount/transaction/tests.rs`). That test fails for each of three faults that were put into the remembered scan. A scan asks for its lease before it is answered.
