# Merge into a restored prefix brings nothing

**Found by** an independent hunt through e47d27c6.

**How it showed.** After its target's prefix has been restored from a backup that is older than a merge, that merge cannot be made again. It says "Nothing new to merge."

**Cause.** The record lies under the fork, and only a rollback put it in doubt.

**Fix.** It holds both volumes' terms. Its bases are unknown if a head does not follow from those. See [the design](../safe-merges.md).

**Test.** `merge-into-a-restored-prefix-brings-nothing`.
