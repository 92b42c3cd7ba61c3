# Purge leaves a secret in a forks start

**Found by** an independent hunt through e47d27c6.

**How it showed.** A purge of a detached fork succeeds, and leaves a removed file's extended attribute and a removed link's target under that fork's own prefix.

**Cause.** The fork's start held values from the parent's lanes, and only `tarn destroy` deleted that.

**Fix.** A purge of a detached fork deletes all under `merge/`. See [the design](../safe-merges.md).

**Test.** `purge-leaves-a-secret-in-a-forks-start`.
