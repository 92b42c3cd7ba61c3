# A short stall lost stores beside another mount's bytes

**Found by** a tester who was checking the promises, at f13bc70f.

**How it showed.** After a pause of 4 s, `msync` gave `EIO`, though the other mount had written only 2,000 bytes further on.

**Cause.** A mount that is in touch stages whole pages, and all of each page was checked once the token had been lost.

**Fix.** The baseline notes which bytes only pad the stores. After a conflict the padding is dropped, and the stores are [judged by their values](../stores-in-an-outage.md), as separate ones are. Both hold for a file's first 16,384 separate stores since its last commit, and for 131,072 in all. A first version lacked that second bound, and took 946 MiB in `scattered-stores-fill-memory`.

**Cost.** One copy of each such page, one more search of its extents, and about 80 bytes for each store. We did not time it.

**Tests.** `short-stall-loses-stores-beside-other-bytes`.
