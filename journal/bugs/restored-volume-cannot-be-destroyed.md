# A restored volume cannot be destroyed (open)

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** The prefix of a volume with a snapshot was copied, and the original was lost. The copy's snapshot was deleted. `tarn gc` freed nothing that it had held,
and `tarn destroy` said that a fork needed the objects, however often it was run.

**Cause.** The copy has the original's pins, which name heads under the original's prefix. `release_if_stale` keeps a pin whose fork has no head.
[The earlier fix](destroyed-copy-keeps-its-objects.md) needs the original to be there.

**Test.** `restored-volume-cannot-be-destroyed`, which is expected to fail.
