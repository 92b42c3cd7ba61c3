# An export mixed two volumes

**Found by** the first hunt, at ae38934.

**How it showed.** A volume was destroyed and made again during `tarn export`. The export succeeded, with one of the old volume's
files under a name of the new one's.

**Cause.** An export starts again when an object has vanished, and keeps each finished file whose inode number, size and extents
are unchanged. Those numbers mean nothing in another volume.

**Fix.** Whoever reads a head twice checks that both are of one volume, by the volume id and the fork id, since relatives share
the first. That covers an export's attempts, the two reads round the lanes that `tarn fsck` makes too, and `tarn fork`, which had
compared only the volume id. The command fails with `it has changed since this command began`.

**Cost.** None.

**Test.** `export-mixes-two-volumes`.

**Attacked.** Somebody who did not write the fix replaced a fork by another fork of the same parent during its export, and did so with a snapshot that
was taken again under its name. No copy was mixed.
