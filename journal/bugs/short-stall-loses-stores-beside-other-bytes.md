# A short stall lost stores beside another mount's bytes

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** After a pause of 4 s, `msync` gave `EIO`, though the other mount had written only 2,000 bytes further on.

**Cause.** A mount that is in touch stages whole pages, and all of each page was checked once the token had been lost.

**A first attempt.** Commit b1c6123c had the baseline note which bytes only pad the stores, and dropped those after a conflict. This case held. But it took 946 MiB in `scattered-stores-fill-memory` until 391554cc bounded it,
and it [saved wrong bytes](short-stall-commits-a-store-as-wrong-bytes.md), so it was undone.

**Fix.** The baseline keeps the committed bytes beneath each staged page. After a conflict, the bytes in which the page differs from those are laid over the new commit's, unless that has changed one of them too (`fs/src/commit/conflict.rs`).
The pages stay whole, so there are no fragments, and no list of stores that a later write-back could miss. The commit is then prepared again.

**Cost.** Up to 16 MiB of memory for a mount. Pages beyond that, those that a `write` has changed too, and those of a file with staged appends still fail with `EIO`.

**Tests.** `short-stall-commits-a-store-as-wrong-bytes`, `staged-pages-take-in-another-mounts-bytes` and `short-stall-loses-stores-beside-other-bytes`.
