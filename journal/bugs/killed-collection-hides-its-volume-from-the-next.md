# A killed collection hides its volume from the next (open)

**Found by** [a tester who had not written it](../crossing-large-files-and-keys.md).

**How it shows.** After `tarn gc` has been killed or interrupted, its volume is `abandoned`, and `tarn gc --all` passes over it until it is mounted or collected by name.

**Cause.** The pass was its steward.

**Fix.** None was built. To collect abandoned volumes too would replace a mount that has only stalled, which would lose its unsaved writes. The head could say that its steward is only a pass.

**Test.** `killed-collection-hides-its-volume-from-the-next`.
