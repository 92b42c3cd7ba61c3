# A fleet's collection missed what a snapshot had kept

**Found by** [a tester who had not written it](../crossing-large-files-and-keys.md).

**How it shows.** Once a paused volume's snapshot or fork had gone, `tarn list --sizes` showed nothing to free, and `tarn gc --all` left 30 MiB in an empty volume for ever.

**Cause.** An object that is spared for a pin is recorded nowhere, and a compaction finds it again by listing. The estimate looked only at the index and the history.

**Fix.** It now counts the listed objects that nothing names, as a compaction does. It still does not follow pins, so a volume whose snapshots keep a twentieth of its bytes is collected at every run, for nothing.

**Test.** `fleets-collection-misses-what-a-snapshot-kept`.
