# A first quota misses a stalled mount's files (open)

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** A mount stalled after a deferred close, and `tarn quota` set the volume's first limit. The mount resumed and saved the file. `df` left it out,
even after every mount had been unmounted, and `tarn fsck` warned that the count was wrong.

**Cause.** A change that is made before there is a quota has no tally, so only a compaction can count it. `tarn quota` gives such changes one read lease to be stored
before it asks for that compaction. Nothing makes another due when a later one lands.

**Test.** `first-quota-misses-a-stalled-mounts-files`, which is expected to fail.
