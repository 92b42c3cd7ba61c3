# A snapshot's damaged name goes unnoticed

**Found by** a tester of the operator's tools, at 9616c64b.

**How it showed.** One bit was flipped in an object under `snapshot-name/`. `tarn snapshot --list` left that snapshot out and succeeded, and `tarn fsck --data` called the volume sound.
The snapshot's own objects were intact, but no name led to them.

**Cause.** That object is a bare fork id, with no checksum. `Named::read` takes a name that leads to no head for a free one, and `tarn fsck` reads no names.

**Fix.** A name is written after its snapshot's head, and even a deleted snapshot leaves one. So a name that leads to no head is damaged, and needs no checksum to show it. The list and `tarn fsck` report it, and it stays in use until `--delete` frees it. That deletes no snapshot, since the name no longer says which.

**Test.** `damaged-snapshot-name-goes-unnoticed`.
