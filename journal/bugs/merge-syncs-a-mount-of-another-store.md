# A merge synced a mount of another store

**Found by** [CI](../ci-schedule.md#idle-mounts-that-never-slept), where one test's merges kept the others' mounts awake.

**How it showed.** `tarn merge` synced each local mount that had its source's URL. If that mount's store was down, the merge took 40 s.

**Cause.** A URL names no store.

**Fix.** It asks each such daemon for its volume's id, and passes over one that gives another. One that does not say is synced as before.

**Not taken.** Comparing endpoints would pass over the source's own mount if that used a proxy or another name, and so leave out its last changes.

**Test.** `merge-syncs-a-mount-of-another-store`.
