# A snapshot's damaged name goes unnoticed (open)

**Found by** a tester of the operator's tools, at 9616c64b.

**How it showed.** One bit was flipped in an object under `snapshot-name/`. `tarn snapshot --list` left that snapshot out and succeeded, and `tarn fsck --data` called the volume sound.
The snapshot's own objects were intact, but no name led to them.

**Cause.** That object is a bare fork id, with no checksum. `Named::read` takes a name that leads to no head for a free one, and `tarn fsck` reads no names.

**Test.** `damaged-snapshot-name-goes-unnoticed`, which is expected to fail.
