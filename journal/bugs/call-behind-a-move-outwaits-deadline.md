# A call that waited for its directory's move waited beyond its deadline

**Found by** a developer who was working on related bugs, and first recorded in fe0626ec.

**How it showed.** An `open` of `../who`, in a directory that another mount had moved, took the whole of a 50 s outage. A swap of a link was holding the rename lock.

**Cause.** A check of permissions waits for [the move](dot-dot-is-old-parent.md), and the move for whichever request holds its locks. The daemon's own calls then began, each with a fresh deadline.
Nothing held those waits to the deadline of the call that they served.

**Fix.** That check waits for the move as a read waits for its bytes: for any time while the mount works, but in an outage only until the call's own deadline (`fuse/src/namespace/parents.rs`). It then gives `EIO`.

**Cost.** None.

**Test.** `call-behind-a-move-outwaits-deadline`.

**Attacked.** The directory held a `flock` while its check gave up. Three seconds after the outage, `..` and `getcwd` were right, the lock still had one holder, and two more moves were followed at once.
