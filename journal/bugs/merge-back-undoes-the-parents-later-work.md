# Merge back undoes the parents later work

**Found by** an independent hunt through e47d27c6.

**How it showed.** After a fork has been brought up to date, merging it back returns a file that the parent has removed since, and takes back the parent's revert.

**Cause.** Each direction had a base of its own.

**Fix.** A merge reads both records, and takes the later version. See [the design](../safe-merges.md).

**Test.** `merge-back-undoes-the-parents-later-work`.
