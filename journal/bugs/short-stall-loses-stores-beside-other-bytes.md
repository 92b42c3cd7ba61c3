# A short stall lost stores beside another mount's bytes

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** After a pause of 4 s, `msync` gave `EIO`, though the other mount had written only 2,000 bytes further on.

**Cause.** A mount that is in touch stages whole pages, and all of each page was checked once the token had been lost.

**A first attempt.** Commit b1c6123c had the baseline note which bytes only pad the stores, and dropped those after a conflict. This case held. But it took 946 MiB in `scattered-stores-fill-memory` until 391554cc bounded it,
and it [saved wrong bytes](short-stall-commits-a-store-as-wrong-bytes.md), so it was undone.

**A second attempt.** Commit 8dfd6f0e kept the committed bytes beneath each staged page, up to 16 MiB. After a conflict it laid the bytes that differed over the new commit's, unless that had changed their values too.
This case held, but it [blended a store with a synced write](short-stall-blends-a-store-with-a-synced-write.md), and was undone too.

**Fix.** Nothing is merged. [The other mount's write waits](../stalled-mappers.md) until these pages are committed.

**Tests.** `short-stall-loses-stores-beside-other-bytes` and `staged-pages-take-in-another-mounts-bytes`.
