# A fleet's collection passed over an encrypted volume

**Found by** [a tester who had not written it](../crossing-large-files-and-keys.md).

**How it shows.** `tarn gc --all` said nothing of a volume whose key it lacked, and exited with 0. So that volume kept its expired history, and nobody was told.

**Cause.** It kept only the volumes that the listing called paused, and that one is unreadable.

**Fix.** It names each unreadable volume, collects the others and fails, as `tarn list --sizes` does.

**Test.** `fleets-collection-passes-over-an-encrypted-volume`.
