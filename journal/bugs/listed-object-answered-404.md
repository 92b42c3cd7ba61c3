# One 404 outweighed the listing that had just shown the object

**Found by** a developer who was working on related bugs, and first recorded in cee26345.

**How it showed.** While reads of a pin were answered with `NoSuchKey`, cleanup deleted the objects of the snapshot that it protected.
While those of a lane's last segment were, `tarn fork` and `tarn export` succeeded without the files in it. While those of a snapshot's head were,
`tarn snapshot` gave its name to another.

**Cause.** A pin or a segment can be deleted between a listing and a read, so their readers took "not found" to mean that.

**Fix.** A second witness must agree. A pin has gone only if a new listing lacks it, and until then it protects everything
(`upkeep/src/pins.rs`). A listed segment that cannot be read is a flaw in the tails, which only a head that has changed since excuses (`upkeep/src/tails.rs`).
A snapshot's name points at nothing only if it reads the same again, and a listing lacks that head too (`volume/src/snapshots.rs`).

**Cost.** One more listing when a pin is deleted just as the steward reads it.

**Test.** `listed-object-answered-404`.

**Attacked.** Somebody who did not write the fix answered 404 for a crashed mount's lane while another mounted, for a snapshot's and a fork's objects
during `tarn gc`, and for those and the pins during `tarn destroy`. The mount and `destroy` refused, and nothing was lost.
