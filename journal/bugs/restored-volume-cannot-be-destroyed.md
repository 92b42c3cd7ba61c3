# A restored volume cannot be destroyed

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** The prefix of a volume with a snapshot was copied, and the original was lost. The copy's snapshot was deleted. `tarn gc` freed nothing that it had held,
and `tarn destroy` said that a fork needed the objects, however often it was run.

**Cause.** The copy has the original's pins, which name heads under the original's prefix. `release_if_stale` keeps a pin whose fork has no head.
[The earlier fix](destroyed-copy-keeps-its-objects.md) needs the original to be there.

**Fix.** A snapshot takes its pin off the volume that it lies under, and not off the one that its head names. For an original the two are the same. It does so only once it is retired and has no pins itself, so a copy that is later put back in the original's place loses nothing by it.

**Test.** `restored-volume-cannot-be-destroyed`.
