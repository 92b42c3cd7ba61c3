# A short stall lost stores beside another mount's bytes

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** After a pause of 4 s, `msync` gave `EIO`, though the other mount had written only 2,000 bytes further on.

**Cause.** A mount that is in touch stages whole pages, and all of each page was checked once the token had been lost.

**Still open.** Commit b1c6123c had the baseline note which bytes only pad the stores, and dropped those after a conflict. This case held. But it took 946 MiB in `scattered-stores-fill-memory` until 391554cc bounded it,
and it [saved wrong bytes](short-stall-commits-a-store-as-wrong-bytes.md), so it was undone. Another attempt must prepare the commit again after it has cut any piece.

**Tests.** `short-stall-loses-stores-beside-other-bytes`.
