# Merge gives a renamed file an old time

**Found by** an independent hunt through e47d27c6.

**How it showed.** A fork renames one source over another. After the merge that source has other bytes and an old time, so `make` keeps what it had built.

**Cause.** Only copies were dated, and not links.

**Fix.** Every path that is put in place is dated. See [the design](../safe-merges.md).

**Test.** `merge-gives-a-renamed-file-an-old-time`.
