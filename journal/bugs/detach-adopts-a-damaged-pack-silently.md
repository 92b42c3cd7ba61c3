# A detach adopted a damaged pack silently

**Found by** a tester who followed up the fixers' leads.

**How it showed.** `tarn detach` copies a parent's pack that has a flipped bit, and succeeds with no warning. The fork now owns the damaged copy.

**Cause.** It compared each copy with its original, and neither with the chunks' checksums.

**Fix.** It first checks every inherited chunk that the index, a point or a snapshot needs, with the code by which `fsck --data` checks points, and fails with the pack's name.

**Cost.** It reads the inherited packs once more.

**Test.** `detach-adopts-a-damaged-pack-silently`.
